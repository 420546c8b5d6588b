# Output options overwrote key files

Status: fixed. Found by an independent, model-run test of the operator's commands.

**Symptom.** `governance epochs --output`, `replay --output`, `bench --report`, `bench --history-file` and `bench-report --output` replaced a key file that they were given, and `trace_file` appended to one. The key was lost.

**Cause.** Only the commands that create keys, genesis files or proposals refused an existing file.

**Fix.** `check_output_file` refuses a file that has a `private_key` member, or that is small and unreadable. It precedes every replacement in `write_text_file`, and the three outputs that are streams. `bench` checks before its run.
Refusing every existing file would break the scripts that repeat a report or refresh `epochs_file`.

**Test.** `test_no_output_option_overwrites_a_key_file`, and a case of `test_bad_arguments_are_named` for `trace_file`.

**Cost.** An existing output file of up to 64 KiB is read once.
