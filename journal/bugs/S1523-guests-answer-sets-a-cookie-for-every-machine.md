# S1523. A guest's answer could set a cookie for every machine

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md) (part of LM22).

## How it showed

A guest answered with a `Set-Cookie` whose `Domain` was the fleet's, and its client got that. A client would send it to other projects' machines, and to the API.

## Cause

Hosts passed on every cookie.

## Fix

The host that the client called drops a cookie if any of its `Domain` attributes is `--domain` or a name above that, or is not a plain name.
A cookie for the machine's own address passes, and so does one for another domain, which a proxy may serve it under.

No host sees a cookie that a page's script sets. Only the Public Suffix List, or a domain for each project, stops that.

## Tests

e2e `hostile_guests::a_guests_answer_sets_no_cookie_for_other_machines`, and `a_cookie_is_shared_if_any_spelling_of_its_domain_covers_the_fleets`.

## Cost

Two machines, or two ports of one, can no longer share a cookie by `Set-Cookie`. Each answer costs one more look-up of a header.
