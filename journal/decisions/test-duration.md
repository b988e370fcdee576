# The duration of `scripts/test`

It took 18 minutes on 8 cores: 9.6 in Maven, then 6.5 in the npm suites, and the rest in builds and linters. Maven tests a module only after
its dependencies' tests, so the modules that start real processes (`launcher`, `bench`, `cli`) run one after another.

The two suites now run at the same time on 6 cores or more. The jars are built first, and Maven stops before `package`, so it never replaces a
jar under a running npm test. One Maven process for each module was not built, because they would share `target` directories.

| Virtual machine | Maven | npm tests | Total |
| --- | --- | --- | --- |
| 8 cores, concurrent | 13.0 min | 10.6 min | 13.6 min |
| 2 cores, sequential | 18.0 min | 12.1 min | 31.8 min |

These are single runs, on other machines than the 18 minutes. A stale hook ended the planted-bug tests at once in both, and a bug
shortened the seed tests on 2 cores; together those take one to two minutes more.

The virtual machines also exposed a port conflict. Their ephemeral ports start at 16,384, so a client socket could hold one of the tests'
ports from 21,000. The tests now start at 12,000.
