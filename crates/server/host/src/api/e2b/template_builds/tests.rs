use super::*;

/// What a template with these fields is read as, or else its refusal.
fn read(fields: Value) -> std::result::Result<String, String> {
    let template: Template = serde_json::from_value(fields).map_err(|it| it.to_string())?;
    let recipe = template.into_recipe(Source::Registry("a".into())).map_err(|it| it.to_string())?;
    let (steps, has_login) = (&recipe.stages[0].steps, recipe.login.is_some());
    let (start, is_forced) = (recipe.start.map(|it| (it.script, it.check)), recipe.skips_cache);
    Ok(format!("{steps:?} login: {has_login} start: {start:?} forced: {is_forced}"))
}

#[test]
fn each_field_and_step_of_a_template_is_honoured_or_refused() {
    let step =
        |kind, args: &[&str]| json!({"steps": [{"type": kind, "args": args, "filesHash": "f"}]});
    let registry = |login| json!({"fromImageRegistry": login});
    for (fields, expected) in [
        (json!({"force": true}), Ok("forced: true")),
        (json!({"startCmd": "a", "readyCmd": "b"}), Ok(r#"(Some("a"), Some("b"))"#)),
        (json!({"readyCmd": "b"}), Ok(r#"(None, Some("b"))"#)),
        (
            registry(json!({"type": "registry", "username": "a", "password": "b"})),
            Ok("login: true"),
        ),
        (registry(json!({"type": "gcp", "serviceAccountJson": "{}"})), Ok("login: true")),
        (registry(json!({"type": "aws", "awsRegion": "a"})), Err("AWS keys")),
        (registry(json!({"type": "other"})), Err("unknown variant")),
        (
            json!({"steps": [{"type": "RUN", "args": ["a"], "force": true}]}),
            Ok("skips_cache: true"),
        ),
        (step("RUN", &["a", "root"]), Ok(r#"script: "a", user: Some("root")"#)),
        (step("COPY", &["a/*.py", "b"]), Ok(r#"upload: "f", heading: "COPY a/*.py b", path: "a""#)),
        (
            step("COPY", &["a", "b", "vole", "0750"]),
            Ok(r#"vole")])), mode: Some(Word([Text("0750"#),
        ),
        (step("ENV", &["A", r"$(b) `c` \\d"]), Ok(r#"(b) `c` \\\\d""#)),
        (step("ARG", &["A", "b"]), Ok(r#"Arg([("A""#)),
        (step("WORKDIR", &["a"]), Ok("WorkdirAsInSandbox")),
        (
            step("WORKDIR", &["$APP"]),
            Ok(r#"name: "APP", operator: "-", operand: Word([Text("$APP"#),
        ),
        (step("COPY", &["a", "${APP}/"]), Ok(r#"destination: Word([Variable { name: "APP""#)),
        (step("USER", &["vole", "true"]), Ok(r#"name: "vole", is_sudoer: true"#)),
        (step("ENV", &["A"]), Err("the step ENV with 1")),
        (step("EXPOSE", &["80"]), Err("the step EXPOSE")),
    ] {
        match (read(fields.clone()), expected) {
            (Ok(text), Ok(part)) | (Err(text), Err(part)) if text.contains(part) => {}
            (other, _) => panic!("{fields}: {other:?}"),
        }
    }
}
