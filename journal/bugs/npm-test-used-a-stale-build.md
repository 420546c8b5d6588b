# `npm test` failed once in one of its tests

Found by one run of the TypeScript unit tests, whose output was lost.

**Cause, probably.** The tests import `dist`, and `npm test` did not build it. After `tsc` alone, or a build from before `dist/ccxt-commonjs` existed, exactly one test fails: the one that loads the class with `require`.
Timing was the first guess. About 60 runs on two loaded cores did not fail, nor did about 100 runs of the files with timers or paging while their processes were paused at random for up to 1.2 s.

**Fix.** `npm test` builds first. The process test skips that step, because its fixture has built the package.

**Test.** With `dist/ccxt-commonjs` deleted, `npm test` failed that one test before, and passes now.

**Cost.** A build for each manual run.
