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

## A reading that started from the README

On `18303d2` the project was read separately, starting from the README alone, to find where a wake, a
failover and a garbage collection happen and to explain each. All three explanations were right. The
reading stumbled in eleven places, and each has been mended.

| Where | The stumble |
| --- | --- |
| the architecture, a wake | It left out the listener's first decision, between the API and a machine. |
| the same | It said that all wakes pass the wake queue, but Linux machines had a queue of their own. |
| the node's first page | It said that a wake resumes the last commit. It resumes the last capture, which may not have landed. |
| the lease | "Ended" was defined as "revoked and run out", though most leases end without a revocation. |
| the glossary | "Claim" was used everywhere and defined nowhere. |
| the protocol | It said that every entry holds a whole record, and did not mention bases. |
| the same | It said that every reader of a fence entry lists the log again. Only two kinds do. |
| the architecture, a failover | It named three files for the takeover, but not the chain of functions that joins them. |
| the architecture, a collection | It did not say which function decides that a pack is no longer needed. |
| `unneeded` | Its comment gave a conclusion, and not the rule that it corrects. |
| three words | `Admission` meant credentials beside admission control, "cleared" meant both checked and collected, and "driver" meant both a guest's and the router's. |
