# Keeping the documents true

## The problem

The documents mixed guides with the stories of old builds, and had no references. They also drifted
from the code with nothing to notice it. When the crates were moved, the map of the code went on
naming crates that no longer existed, and a mechanical rename gave the crash monitor's process a
name in the guide that it never had.

## The choice

| What | How it is kept true | Why |
| --- | --- | --- |
| Commands, a host's flags and the API | They are generated from a build's `--help` and its OpenAPI document. | The code already has the text. |
| Metrics | They are written by hand, and checked both ways against the names in the source. | Only one metric had a description in the code, and a running host does not show a counter until its first event. |
| Benchmarks, and the README's table | They are generated from recorded runs. | A figure cannot then lose its labels, or differ between two pages. |
| Links, paths, tests and types | A script checks that each exists. | Most drift comes from renames and moves. |

Each check was shown to fail on a planted mistake. No other way was built and compared.

## What is left

A name passes if its words occur anywhere in the source, even in a comment. Nothing checks the
numbers in the prose, such as the lease's term, against the constants, and nothing runs the commands
in the guides. Those of the README and of the first two guides were run by hand.

Most of the older figures were copied into the records by hand from the journal's entries, because
the reports that they came from were not kept.
