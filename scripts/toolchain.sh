# shellcheck shell=bash
# Finds the build tools, or installs them from conda-forge into .toolchain. The caller sets root_directory.

REQUIRED_JAVA_VERSION=25
toolchain_directory=${root_directory:?}/.toolchain

# Arguments: the environment's name, a description for messages, and the arguments of "create".
install_package() {
  local name=$1 description=$2 installer
  shift 2
  for installer in micromamba mamba conda; do
    if command -v "$installer" >/dev/null; then
      echo "Installing $description into $toolchain_directory/$name" >&2
      "$installer" create --yes --quiet --prefix "$toolchain_directory/$name" --override-channels -c conda-forge "$@" >&2
      return
    fi
  done
  echo "callswitch needs $description. Install it, or install micromamba so that this script can fetch it." >&2
  exit 1
}

is_suitable_jdk() {
  [[ -x $1/bin/java && -f $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION)) &&
    [[ -x $1/bin/javac || ! -f $root_directory/pom.xml ]]
}

# Exports JAVA_HOME.
select_jdk() {
  local installed_jdk=$toolchain_directory/jdk/lib/jvm default_java candidate
  default_java=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" "$installed_jdk" /usr/lib/jvm/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home ~/.sdkman/candidates/java/*; do
    if is_suitable_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  install_package jdk "JDK $REQUIRED_JAVA_VERSION or later" "openjdk=$REQUIRED_JAVA_VERSION"
  export JAVA_HOME=$installed_jdk
}

# Prints the JVM options of a load generator that has the arguments $@. Its collector pauses and page faults would count as the cluster's latency.
print_generator_options() {
  local core_count heap_gib scale=1 partition_count=1
  core_count=$(getconf _NPROCESSORS_ONLN)
  heap_gib=$((core_count < 10 ? 5 : core_count > 32 ? 16 : core_count / 2))
  [[ ! $* =~ --scale[=\ ]([0-9]+) ]] || scale=$((10#${BASH_REMATCH[1]}))
  [[ ! $* =~ --partitions[=\ ]([0-9]+) ]] || partition_count=$((10#${BASH_REMATCH[1]}))
  local collector="ShenandoahGC -XX:ShenandoahGCMode=generational -XX:+UnlockExperimentalVMOptions"
  collector+=" -XX:ShenandoahGenerationalMaxTenuringAge=1 -XX:ShenandoahControlIntervalMin=10"
  # By default, the first cycles start with 70% of the heap free, and those of the old generation at 10% of the heap.
  collector+=" -XX:ShenandoahIgnoreOldGrowthBelowPercentage=50 -XX:ShenandoahInitFreeThreshold=$((scale > 4 ? 30 : 45))"
  if ((scale > 4)); then
    heap_gib=$((heap_gib > 14 ? 29 : 2 * heap_gib)) # From 30 GiB on, pointers are not compressed.
  fi
  if ((scale > 4 * partition_count)); then
    # A concurrent cycle would slow the checker for seconds, which adds more latency than short pauses. See journal/decisions/generator-collector.md.
    collector="G1GC -Xmn400m -XX:MaxTenuringThreshold=0 -XX:InitiatingHeapOccupancyPercent=70"
    collector+=" -XX:ParallelGCThreads=$(((core_count + 1) / 2)) -XX:ConcGCThreads=$(((core_count + 15) / 16))"
  elif [[ $(<"$JAVA_HOME/release") == *'IMPLEMENTOR="Oracle'* ]]; then
    collector=ZGC # Oracle's builds have no Shenandoah.
  fi
  echo "-XX:+Use$collector -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders" \
    "-XX:InitialRAMPercentage=25 -XX:ErgoHeapSizeLimit=${heap_gib}g -XX:+AlwaysPreTouch" \
    "-Dio.netty.leakDetection.level=disabled"
}

run_maven() {
  local maven=$toolchain_directory/maven/bin/mvn
  if command -v mvn >/dev/null; then
    maven=mvn
  elif [[ ! -x $maven ]]; then
    install_package maven "Maven 3.8 or later" --no-deps maven=3
  fi
  (cd "$root_directory" && "$maven" --batch-mode --no-transfer-progress "$@")
}
