#!/usr/bin/env bash
# Runs a benchmark driver with the system under test and the generator on separate sets of cores.
set -euo pipefail

if (($# < 4)); then
	echo "usage: $0 DRIVER GENERATOR_CORES EXECUTABLE SYSTEM_CORES [DRIVER_FLAG...]" >&2
	exit 2
fi
driver=$1 generator_cores=$2 executable=$(realpath --canonicalize-existing "$3") system_cores=$4
shift 4

# The wrapper uses exec, so the driver measures the executable under the PID that it started.
wrapper="$executable.cores-$system_cores"
printf '#!/usr/bin/env bash\nexec taskset --cpu-list %q %q "$@"\n' "$system_cores" "$executable" >"$wrapper"
chmod +x "$wrapper"
exec taskset --cpu-list "$generator_cores" "$driver" --executable "$wrapper" "$@"
