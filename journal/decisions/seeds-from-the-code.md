# The gate's seeds come from the code

## The problem

CI refused three of four submissions, each after the same gate had passed on a contributor's computer. The simulator, `fuzz`, `openapi`, `outside` and the trials drew new seeds at each run.
One of 16,600 seeds failed, and the gate ran 1,050, so that alone refused one run in 16. The end of the output, which is all that CI kept, named a stage and no more.

## The options

| Option | Why not |
| --- | --- |
| Fixed seeds only | They find nothing new. Most of the simulator's finds were fresh seeds. |
| The commit's hash | A rebase, or a line in the journal after the last run, would draw other seeds. |
| **A hash of the tracked files, without the documents** | Chosen. |

With that alone, anybody could get past a failing seed by changing a comment. So the gate itself adds each seed that fails to `testing/failed-seeds.txt`, and runs all of those first.
That file is left out of the hash, or keeping a seed would draw new ones. It began with the simulator's and the API fuzzer's seeds that the journal names. Not every entry gave its seed's flags.

## What it does not do

A seed fixes the choices, and not the timing of real processes. The stages in real time can still differ between two runs. A seed of the simulator also means another history once the
product has changed, so a bug still needs a scenario of its own.

## Wrong guesses

A trial that had failed with the present seed was run twice under one name, and the run that passed hid the one that failed. A separate reading found that.

Git does not honour an excluded path that is absolute when it is given beside `.`, so the first version hashed the list of failed seeds too. Its test caught that.
