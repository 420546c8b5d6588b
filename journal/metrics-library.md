# Why the metrics do not use prometheus-cpp

Status: current.

## Problem

`src/base/common/metrics.*` has about 140 lines, of which about 35 write Prometheus's text format. Debian packages prometheus-cpp 1.0.1,
which does the same, and the project prefers packaged libraries.

## Comparison

The times are CPU time per call over 20 million calls on one thread, three runs each, on a shared 32-core virtual machine.

| | Own code | prometheus-cpp |
|---|---|---|
| Counter increment | 6.9 to 7.4 ns | 8.6 to 9.2 ns |
| Histogram observation, 16 buckets | 14.9 to 15.4 ns | 23.3 to 28.3 ns |
| Static library in Debian 12 | | None; the packages hold only shared objects |
| Needed at run time | glibc | Also `libprometheus-cpp-core.so.1.0`, `libstdc++6` and `libgcc-s1` |
| Needed to build | | Also civetweb, libcurl and zlib, on which `prometheus-cpp-dev` depends |

## Choice

The own code stays. Speed does not decide it. The binary must run on any x86-64 Linux with glibc, and Debian's build of the library can
be linked only dynamically, even for its serializer alone. Building it from source would replace 35 lines with a vendored project.

The risk of handwritten output is a format error. `tests/process/test_monitoring.py` passes a running node's `/metrics` through
`promtool check metrics`, which is Prometheus's own parser.
