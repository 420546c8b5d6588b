# Failed starts, or a lost index file, prevented every later start

Status: fixed. Found by the independent, model-run node and storage tests.

## How it showed

After one failed start for every two file descriptors, each start failed with "Too many open files". With a retention limit, a lost archive index ended in SIGSEGV.

## Cause

Each start created two segments before it bound its ports, and recovery kept every unsealed segment open. Pruning took a recovered archive for the compactor's open one, and sealed an empty `std::optional`.

## Fix

Recovery removes an empty segment, and a log segment whose records the next one repeats. Binding the ports first would have covered one cause of failure only, and no directory that already has the files. Pruning waits until a recovered archive is sealed.

## Tests

`RecoveryTest.StartsThatFailAfterOpeningStorageLeaveABoundedNumberOfFiles`, `RetentionTest.PruningWaitsUntilARecoveredArchiveIsSealed`.

## Cost

None.
