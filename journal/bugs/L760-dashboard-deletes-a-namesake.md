# L760. The dashboard deleted another machine of the same name

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

While the question was open, the machine was deleted and another project made one of its name. Confirming deleted the new one.

## Cause

The page knew its machine only by name.

## Fix

A read of one machine has the header `Roost-Life`, which tells the machines of one name apart. The page keeps the first life that it
sees, and says so when the name has another. Before each call it reads the machine again, and if the life is the same it sends that
reading's epoch in `Roost-If-Epoch`. The epoch alone would not do: it cannot tell a move from a reused name, so the page would either
follow a new machine in silence or give up after every move. A list has no lives, so a row's button needs the epoch that the row showed.

## Test

`a_click_acts_on_the_machine_that_was_shown_or_on_none`

## Cost

Each click makes one more read. A conditional delete of an orphan needs a free slot, so in a full fleet only `roost` or the API deletes one.
Calls to the agent, and the delete of a damaged machine, take no epoch. They are checked just before they are sent.
