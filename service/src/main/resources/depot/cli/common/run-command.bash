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

# Bash runs no ERR trap inside a list whose status is tested, as in ( A; B ) && x, nor for the A of
# "A && x; B". In both, B begins a statement while $? is not 0. Bash's own layout of the text tells
# where statements begin: after a line that ends with a semicolon.
_depot_layout=$("$BASH" -c 'eval "f() { $1
}" && declare -f f' bash "$_depot_command" 2>/dev/null </dev/null)
_depot_last= _depot_loops=

_depot_check() {
  local line before= found=
  # These ask a question, as in "[ -f x ] && cat x".
  case $_depot_last in '[ '* | '[[ '* | '(('* | 'test '* | 'read '* | *'= read '*) return 0 ;; esac
  if [[ $_depot_loops = *"<$2>"* ]]; then _depot_fail "$1"; fi
  while IFS= read -r line; do
    if [[ $line = *"$2"* ]]; then
      while [[ $line = [\ \(]* && $line != "$2"* ]]; do line=${line:1}; done
      [[ $before = *';' && $before != *';;' && ${line#if } = "$2"* ]] || return 0
      found=yes
    fi
    before=$line
  done <<<"$_depot_layout"
  if [[ $found ]]; then _depot_fail "$1"; fi
}

_depot_step() {
  if [[ $1 != 0 ]]; then _depot_check "$1" "$2"; fi
  _depot_last=$2
  # The head of a loop comes again after each round, with that round's status.
  case $2 in 'for '* | 'read '* | *'= read '*) [[ $_depot_loops = *"<$2>"* ]] || _depot_loops+="<$2>" ;; esac
  [[ $_depot_seen = "$BASH_SUBSHELL:${!:-}" ]] || _depot_note
}

set -o pipefail -o errtrace -o functrace
trap '_depot_fail $?' ERR
trap '_depot_step $? "$BASH_COMMAND" "$_"' DEBUG
eval "$_depot_command"
_depot_await
