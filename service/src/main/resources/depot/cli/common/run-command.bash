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
# "A && x; B". So a command that begins while $? is not 0 ends the run, unless it is known to handle
# that status. What is not understood is thus refused. This is bash's own layout of the text, on one
# line.
_depot_layout=$("$BASH" -c 'eval "f() { $1
}" && set -f && set -- $(declare -f f) && printf "%s " "$@"' bash "$_depot_command" 2>/dev/null </dev/null)
_depot_last= _depot_last_status=0 _depot_depth=0 _depot_asked=

# Whether a command only asks a question, as in "[ -f x ] && cat x".
_depot_is_question() {
  case $1 in
    '[ '* | '[[ '* | '(('* | 'test '* | 'read '* | *'= read '* | 'grep -q'* | 'command -v '*) return 0 ;;
  esac
  [[ $_depot_layout = *" until $1; do "* ]]
}

# Whether $? is such an answer. This shell sees no step of a subshell that follows the question.
_depot_is_answer() {
  local joint
  for joint in '; do' '; then' ' &&'; do
    [[ $_depot_layout != *" $_depot_last$joint ( "* ]] || return 1
  done
  _depot_is_question "$_depot_last"
}

# Whether the last command has not yet run, or has no status, so that $? is the one that it began with.
_depot_is_pending() {
  case $_depot_last in 'for '* | 'case '* | '') return 0 ;; esac
  [[ $_depot_layout = *[\ \(]"$_depot_last | $1"* ]] ||
    [[ $_depot_last = *[\(\`]*"$1"* && ${_depot_seen%:*} != "$BASH_SUBSHELL" ]]
}

# Whether this command passes a failure on, or stands only after || or else.
_depot_is_handler() {
  local rest=$_depot_layout before
  case $1 in
    return | 'return $?' | exit | 'exit $?') return 0 ;;
    true | :) [[ $rest != *" while $1; "* && $rest != *" if $1; "* ]] && return 0 ;;
    # It also comes after each round, with that round's status.
    'for '*) return 1 ;;
  esac
  [[ $rest = *" $1"[\ \;\)]* ]] || return 1
  while [[ $rest = *" $1"[\ \;\)]* ]]; do
    before=${rest%%" $1"[\ \;\)]*}
    case ${before% [\{\(]} in *' ||' | *' else' | *' elif' | *' function') ;; *) return 1 ;; esac
    rest=${rest#*" $1"[\ \;\)]}
  done
}

# Whether the status of a subshell that is ending reaches its parent as a failure. In $( ) and <( ),
# $1 is the parent's command, and otherwise the subshell's last.
_depot_is_passed_on() {
  if _depot_is_question "$1"; then return 0; fi
  if [[ $1 = "$_depot_last" ]]; then
    [[ ! $_depot_asked ]]
  else
    # Only an assignment has the status of its $( ).
    [[ ${1%%=*} != *' '* && ${1#*=} = [\$\"\`]* && $1 != *'<('* ]]
  fi
}

# $3 is the line, which is 1 in a trap for EXIT. As a function is entered, bash repeats its call.
_depot_step() {
  if [[ ${FUNCNAME[1]} = _depot_* || ${FUNCNAME[1]} = wait ]]; then
    :
  elif [[ $3 = 1 && ${FUNCNAME[1]} != source ]]; then
    [[ $1 = 0 ]] || _depot_is_passed_on "$2" || _depot_fail "$1"
  elif [[ ${#FUNCNAME[@]} -gt $_depot_depth && $2 = "$_depot_last" ]]; then
    _depot_last= _depot_depth=${#FUNCNAME[@]}
  else
    if [[ ${_depot_seen%:*} != "$BASH_SUBSHELL" ]]; then
      if _depot_is_question "$_depot_last"; then _depot_asked=yes; else _depot_asked=; fi
    fi
    if [[ $1 != 0 ]]; then
      _depot_is_answer || { [[ $1 = "$_depot_last_status" ]] && _depot_is_pending "$2"; } ||
        _depot_is_handler "$2" || _depot_fail "$1"
    fi
    _depot_last=$2 _depot_last_status=$1 _depot_depth=${#FUNCNAME[@]}
  fi
  [[ $_depot_seen = "$BASH_SUBSHELL:${!:-}" ]] || _depot_note
}

set -o pipefail -o errtrace -o functrace
trap '_depot_fail $?' ERR
trap '_depot_step $? "$BASH_COMMAND" $LINENO "$_"' DEBUG
eval "$_depot_command"
_depot_await
