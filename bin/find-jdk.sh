# Sourced by the scripts in bin/. Exports JAVA_HOME for the first JDK 25 in JAVA_HOME, PATH or the usual directories.

find_jdk() {
  local candidate path_home=""
  if command -v javac >/dev/null; then
    path_home=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_home" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [ -x "$candidate/bin/javac" ] && grep -qsE '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  echo "No JDK 25 was found. Install one, or set JAVA_HOME to its directory." >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
