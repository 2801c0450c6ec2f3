# S1374. A secret that has no `domains` can be read back through a server that echoes it

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

A second token of the project set a rule that sent the secret to a server of its own, and the guest printed the value.

## Cause

By default a secret could go to any domain that a rule named.

## Fix

A secret that is made without `domains` records its giver, which is the token that gave its value. It goes nowhere until it has domains.
The first call whose rules name it gives it theirs, by a conditional write, if that call is the giver's or the operator's. S701's rule holds from then on.
The domains go into the field that 4f9b157d enforces too. Until then that field is an empty list, since a separate test showed that a rolled-back host dropped the giver and so freed the secret.

While a host of 4f9b157d is in the fleet, secrets are made as that build makes them. It would accept a first rule and record nothing, and a new owner would then refuse the guest.
Those secrets, and the ones that were stored before, are [S1520](S1520-earlier-secret-without-domains-goes-anywhere.md).

| option | why not |
| --- | --- |
| Require `domains`. | E2B's calls cannot give any. |
| Let any token's first rule choose. | The reproduction does just that. |
| Let the giver add domains for ever. | Whoever steals that token could read every secret that it had made. |
| Check only when a rule is set. | A rule can be planted under the name before the secret is made. |
| Record the domains after the machine is written. | The guest's first requests would be refused. |
| Filter the answers. | The server has the value by then. |

The giver can still name a server that echoes, by `domains` or by the first rule. No host can tell that from a good use.
A new value keeps the secret's domains. Another token can have changed those by giving a value of its own, which shows in `version` and `domains`.

## Tests

e2e `vault::a_secret_without_domains_gets_them_once_and_from_the_token_that_gave_its_value`, `vault::of_first_rules_that_race_only_those_for_one_domain_are_set`,
`vault::an_earlier_builds_secret_goes_to_each_of_its_domains_until_it_is_given_some` and `linux::headers::a_secret_without_domains_is_not_sent_by_a_rule_that_is_older_than_it`.

## Cost

- A program gets 422 if it later sends such a secret to another domain, or if one token makes the secret and another first uses it. It must give `domains`.
- A secret that is deleted and made again without `domains` is not sent by older rules until one of them is set again.
- The first rule costs a write and a call to every host. The domains stay even if that call is then refused, as for a quota.
- A host that was rolled back refuses a secret that still awaits its domains. If it rewrites one, that needs its value again, with its domains.
