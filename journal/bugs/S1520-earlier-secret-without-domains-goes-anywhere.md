# S1520. A secret that an earlier release stored without `domains` can be read back

**State:** fixed

**Found by:** fixing [S1374](S1374-secret-without-domains-is-read-back.md), of which it is the rest.

**Attacked:** yes

With a project's token and a machine's, a new value, and the name in another case.

## How it showed

Any token of the project can set a rule that sends such a secret to a server of its own.

## Cause

Its record says neither who gave its value nor where it has been sent. The same holds for one that is made while a host of 4f9b157d is in the fleet.

## Fix

Such a secret now counts as the operator's to place. A project's token cannot name it in a rule, in a create or a change, through Roost's API or E2B's.
Nor can it give the secret domains without its value, which was the documented remedy and served a thief as well.
The rules that exist go on working, and a fork inherits them, since that sends the value nowhere new.

| option | why not |
| --- | --- |
| Bind it to its next rule. | That call may be the thief's. |
| Bind it to the rules that exist. | Finding them means reading every machine's log, and they may all have been deleted. |
| Let whoever gives a new value choose. | The old rules would stop at a rotation, since a secret that awaits its domains goes nowhere. |

A rule that a thief set before the upgrade looks like any other, and so does one that is set through a host of `51536816`. Giving the secret its domains ends both.

## Tests

e2e `vault::an_earlier_builds_secret_without_domains_is_placed_only_by_the_operator_or_with_its_value` and `vault::an_earlier_builds_secret_goes_to_each_of_its_domains_until_it_is_given_some`

## Cost

A program that names such a secret in new rules with a project's token gets 422 until the secret has domains. The changelog has that step.
