# shellcheck shell=bash
# Sourced by bin/lepanto and bin/test. Sets LEPANTO_ROOT and defines:
#   select_jdk    exports JAVA_HOME and PATH for JDK 25
#   select_maven  puts mvn on PATH; call select_jdk first
# A missing tool is installed from conda-forge into .toolchain/.

LEPANTO_ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)
TOOLCHAIN_DIRECTORY=$LEPANTO_ROOT/.toolchain
JDK_VERSION=25

exit_with_error() {
  echo "lepanto: $*" >&2
  exit 1
}

# Usage: run_locked LOCK_NAME COMMAND... Serializes COMMAND between processes of one checkout.
run_locked() {
  local lock_file=$TOOLCHAIN_DIRECTORY/$1.lock
  shift
  mkdir -p "$TOOLCHAIN_DIRECTORY"
  (
    if command -v flock >/dev/null; then
      flock 9
    elif command -v lockf >/dev/null; then
      lockf 9
    fi
    "$@" 9>&-
  ) 9>"$lock_file"
}

is_required_jdk() {
  [ -x "$1/bin/javac" ] && grep -qs "^JAVA_VERSION=\"${JDK_VERSION}[.\"]" "$1/release"
}

# Prints the home directory of a JDK of the required version; fails if there is none.
find_jdk() {
  local candidate path_jdk=
  if command -v javac >/dev/null; then
    path_jdk=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_jdk" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "$TOOLCHAIN_DIRECTORY/jdk/lib/jvm"; do
    if is_required_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

# Usage: install_package DIRECTORY_NAME PACKAGE... Fails if no conda client can install them.
install_package() {
  local prefix=$TOOLCHAIN_DIRECTORY/$1 installer
  [ -f "$prefix/.installed" ] && return
  for installer in micromamba mamba conda; do
    if command -v "$installer" >/dev/null; then
      echo "Installing ${*:2} from conda-forge into $prefix" >&2
      rm -rf "$prefix"
      if "$installer" create --yes --quiet --prefix "$prefix" --override-channels \
        --channel conda-forge "${@:2}" >&2; then
        touch "$prefix/.installed"
        return
      fi
    fi
  done
  return 1
}

select_jdk() {
  local jdk_home
  if ! jdk_home=$(find_jdk); then
    if ! run_locked install install_package jdk "openjdk=$JDK_VERSION" || ! jdk_home=$(find_jdk); then
      exit_with_error "JDK $JDK_VERSION was not found and could not be installed from conda-forge." \
        "Install JDK $JDK_VERSION (such as Eclipse Temurin $JDK_VERSION) and set JAVA_HOME to it," \
        "or put micromamba, mamba or conda on PATH."
    fi
  fi
  export JAVA_HOME=$jdk_home
  export PATH=$JAVA_HOME/bin:$PATH
}

select_maven() {
  command -v mvn >/dev/null && return
  run_locked install install_package maven maven ||
    exit_with_error "Maven was not found and could not be installed from conda-forge." \
      "Install Apache Maven 3.8 or later and put mvn on PATH," \
      "or put micromamba, mamba or conda on PATH."
  # Appended, because the package brings a JDK of its own.
  export PATH=$PATH:$TOOLCHAIN_DIRECTORY/maven/bin
}

# Usage: wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < deadline)) || exit_with_error "$2 did not succeed within $1 s"
    sleep 0.5
  done
}

# Usage: is_cluster_in_sync DIRECTORY. Succeeds if every fragment has two complete copies.
is_cluster_in_sync() {
  "$LEPANTO_ROOT/bin/lepanto" sql --dir "$1" "SELECT 'complete' FROM lepanto_replicas
    WHERE is_in_sync AND role IN ('primary', 'backup')
    HAVING count(*) = 2 * (SELECT count(*) FROM lepanto_fragments)" | grep -q complete
}
