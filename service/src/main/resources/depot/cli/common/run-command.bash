# Runs the text of --command, $2, and notes in the file $1 the status of each program that fails
# untested. Bash itself reports only the last of a list, and none in the background or in <( ).
# This must be run as a file: under -c, bash drops a job from its table as soon as it ends.
_depot_failures=$1 _depot_command=$2 _depot_seen=
set --

_depot_fail() {
  echo "$1" >>"$_depot_failures"
  exit "$1"
}

# Runs before the first command of each subshell, and after the start of each job or <( ).
_depot_note() {
  if [[ ${_depot_seen%:*} != "$BASH_SUBSHELL" ]]; then
    _depot_started=' ' _depot_inherited=${!:-}
    trap _depot_await EXIT
  else
    _depot_started+="$! "
  fi
  _depot_seen=$BASH_SUBSHELL:${!:-}
}

_depot_await() {
  local pid status IFS=$' \n'
  if [[ ${!:-} = "$_depot_inherited" ]]; then return 0; fi
  # The table of $( ) also has its parent's jobs, for which wait returns -1.
  for pid in $(builtin jobs -p); do
    builtin wait "$pid" || { status=$? && [[ $status = -1 ]]; } || _depot_fail "$status"
  done
  # A job that a signal has ended is no longer in the table. 127 means that it is no child.
  for pid in $_depot_started; do
    if ! kill -0 "$pid" 2>/dev/null; then
      builtin wait "$pid" 2>/dev/null || { status=$? && [[ $status = 127 ]]; } || _depot_fail "$status"
    fi
  done
  _depot_started=' '
}

# With no argument, bash's own returns 0 whatever the jobs did. With one, the caller gets the status.
wait() {
  local pid
  if [[ $# = 0 ]]; then _depot_await; fi
  for pid in "$@"; do _depot_started=${_depot_started/ $pid / }; done
  builtin wait "$@"
}

set -o pipefail -o errtrace -o functrace
trap '_depot_fail $?' ERR
trap '[[ $_depot_seen = "$BASH_SUBSHELL:${!:-}" ]] || _depot_note "$_"' DEBUG
eval "$_depot_command"
_depot_await
