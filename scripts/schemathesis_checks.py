"""What scripts/schemathesis checks besides the OpenAPI document."""

import os
import re

import requests
import schemathesis


def is_about_its_rules(response, case):
    """The document says in words what a rule looks like, that rules need `outbound`, and that
    `egress_headers` stands in place of `egress`."""
    rules = case.body.get("egress") if isinstance(case.body, dict) else None
    given = [field for field, value in rules.items() if value is not None] if isinstance(rules, dict) else []
    if response.status_code == 422 and "`egress` narrows" in response.text:
        return bool(given) and case.body.get("outbound") is not True
    if isinstance(case.body, dict) and case.body.get("egress_headers") is not None:
        if response.status_code == 422 and "not both" in response.text:
            return rules is not None
        given.append("headers")
    return any(f'"in `{field}`, ' in response.text for field in given)


@schemathesis.check
def a_valid_patch_is_a_bad_request_only_for_its_rules(ctx, response, case):
    is_patch = case.operation.label == "PATCH /v1/machines/{name}"
    if is_patch and response.status_code == 400 and case.meta.generation.mode.is_positive:
        assert is_about_its_rules(response, case), f"400 for {case.body}"


@schemathesis.check
def patch_is_unprocessable_only_if_it_shrinks_the_disk(ctx, response, case):
    """The fleet has only probes, which boot in any memory."""
    if case.operation.label != "PATCH /v1/machines/{name}" or response.status_code != 422:
        return
    if is_about_its_rules(response, case):
        return
    size = re.search(r"can only grow, and this one has (\d+) MiB", response.text)
    asked = case.body.get("disk_mib") if isinstance(case.body, dict) else None
    assert size and asked is not None and asked < int(size[1]), f"422 for {case.body}"


@schemathesis.check
def a_valid_secret_is_a_bad_request_only_for_its_domains(ctx, response, case):
    if case.operation.path.startswith("/v1/secrets") and response.status_code == 400 and case.meta.generation.mode.is_positive:
        assert case.body.get("domains") and '"in `domains`, ' in response.text, f"400 for {case.body}"


@schemathesis.check
def a_secrets_update_is_unprocessable_only_if_it_adds_a_domain_without_the_value(ctx, response, case):
    if case.operation.label == "PATCH /v1/secrets/{name}" and response.status_code == 422:
        adds_alone = case.body.get("domains") and case.body.get("value") is None
        assert adds_alone and "give its value again" in response.text, f"422 for {case.body}"


@schemathesis.check
def an_invalid_request_is_too_large_only_if_its_body_is(ctx, response, case):
    if response.status_code == 413 and not case.meta.generation.mode.is_positive:
        assert len(response.request.body or b"") > 65536, f"413 for {case.body}"


def has_port(name):
    """Whether it is a port, a hyphen and a name that a machine may have."""
    parts = re.fullmatch(r"([1-9]\d{0,4})-([a-z0-9].*)", name)
    return bool(parts) and int(parts[1]) < 65536 and not has_port(parts[2])


@schemathesis.check
def a_valid_new_machine_is_a_bad_request_only_if_its_name_is_an_address(ctx, response, case):
    """The document says in words that a name is not `api`, and does not start with a port."""
    makes_one = case.operation.label in ("POST /v1/machines", "POST /v1/machines/{name}/fork")
    if not (makes_one and response.status_code == 400 and case.meta.generation.mode.is_positive):
        return
    if is_about_its_rules(response, case):
        return
    name = case.body.get("name") if isinstance(case.body, dict) else None
    is_address = isinstance(name, str) and (name == "api" or has_port(name))
    assert is_address and "it is the address of" in response.text, f"400 for {case.body}"


@schemathesis.check
def a_fork_is_unprocessable_only_if_a_count_is_out_of_place_or_a_volume_missing(ctx, response, case):
    if case.operation.label == "POST /v1/machines/{name}/fork" and response.status_code == 422:
        name, count, volume = (case.body.get(it) is not None for it in ("name", "count", "volume"))
        lacks_volume = volume and "has no volume to copy" in response.text
        assert (count and (name or volume)) or lacks_volume, f"422 for {case.body}"


@schemathesis.check
def a_call_on_a_guest_is_unprocessable_only_for_the_reasons_in_the_document(ctx, response, case):
    if re.search(r"/(exec|processes|files)\b", case.operation.path) and response.status_code == 422:
        reasons = "is a probe|either `argv` or `script`|stdin is not Base64|the name of what to delete"
        assert re.search(reasons, response.text), f"422 for {case.body}"


@schemathesis.hook
def before_call(ctx, case, kwargs):
    """A few calls for hundreds of forks would fill the fleet, which would then rightly refuse machines."""
    is_fork = case.operation.label == "POST /v1/machines/{name}/fork" and isinstance(case.body, dict)
    if is_fork and case.body.get("count") in range(4, 1001):
        case.body["count"] = 3
    if case.operation.path.startswith("/v1/webhooks") and isinstance(case.body, dict):
        disarm_webhook(case.body)
    if case.method.upper() == "DELETE":
        spare_what_is_needed(case.path_parameters or {})


def spare_what_is_needed(parameters: dict[str, object]) -> None:
    """A tenant that deleted its own token, or the machine that it calls, would be refused all the rest."""
    for name, value in parameters.items():
        if str(value).rpartition("__")[2] in os.environ.get("SPARED_NAMES", "").split():
            parameters[name] = "another"


def disarm_webhook(body):
    """Nothing may be posted to a URL that was made up. No schema says all that a good URL is, either."""
    if body.get("enabled") is None or body["enabled"] is True:
        body["enabled"] = False
    if isinstance(body.get("url"), str) and re.match("https?://", body["url"]) and len(body["url"]) <= 2048:
        body["url"] = "https://receiver.invalid/events"


@schemathesis.check
def a_token_is_refused_only_for_a_missing_project_or_if_it_is_not_for_one_thing(ctx, response, case):
    """The document says in words that a token is for either some machines or a project."""
    if case.operation.label == "POST /v1/tokens" and response.status_code in (404, 422):
        body = case.body if isinstance(case.body, dict) else {}
        given = [field for field in ("machines", "project") if body.get(field) is not None]
        assert given == ["project"] if response.status_code == 404 else len(given) != 1, f"{response.status_code} for {body}"


# What each service must read as, by its URL, until a call may have given it a command again.
REMOVED = {}


def check_removed(url, read):
    is_right = read.status_code == 404 or REMOVED[url] == "null" and read.status_code == 200 and read.json() == {"command": None}
    assert is_right, f"{url} was removed, and reads as {read.status_code} {read.text}"


@schemathesis.check
def a_removed_service_is_null_and_a_deleted_machine_has_none(ctx, response, case):
    """This stands in for the check `use_after_free`, which would demand a 404 of both."""
    if response.status_code not in (200, 201, 204):
        return
    url, call = response.request.url.partition("?")[0], f"{case.method.upper()} {case.operation.path}"
    if call in ("POST /v1/machines", "POST /v1/machines/{name}/fork"):
        for made in response.json().get("machines", [response.json()]):
            REMOVED.pop(f"{url.partition('/v1/')[0]}/v1/machines/{made['name']}/service", None)
    elif call == "PUT /v1/machines/{name}/service":
        REMOVED.pop(url, None)
    elif call == "GET /v1/machines/{name}/service" and url in REMOVED:
        check_removed(url, response)
    elif call in ("DELETE /v1/machines/{name}", "DELETE /v1/machines/{name}/service"):
        url, reads_as = (url, "null") if call.endswith("/service") else (f"{url}/service", "missing")
        REMOVED[url] = reads_as
        check_removed(url, requests.get(url, headers={"Authorization": response.request.headers["Authorization"]}, timeout=30))
