# W3171. An SDK's object that is first used after a restore may take another machine

**State:** open

**Found by:** the fix of [W3170](W3170-object-deletes-another-machine-after-a-restore.md).

## Cause

The answers of creates, forks and lists have no life, and nothing else in them tells two machines of one name and epoch apart.

## What was tried

An object reads the status before its first call. To read it when the object is made would take a call for each row of a list. The hosts must put the life in those answers.

## Known issue

An SDK's object from a create, a fork or a list learns which machine it stands for at its first call. If the fleet has been restored before that, from an export that lacks the machine,
it may work on another machine of the name, and delete it. Make new objects after a restore.
`testing/blackbox/known-bugs/run W3171` shows it.
