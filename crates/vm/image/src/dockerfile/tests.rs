use std::path::Path;

use super::context::Context;
use super::*;

fn parsed(text: &str) -> anyhow::Result<Recipe> {
    parse(text, &Pairs::from([("GIVEN".into(), "a $b".into())]), None)
}

fn expanded(text: &str) -> anyhow::Result<String> {
    let values = [("a", "x.tar.gz"), ("empty", "")];
    let lookup = |name: &str| values.iter().find(|it| it.0 == name).map(|it| it.1.into());
    let budget = &Budget::default();
    Lexer::new(text, '\\', budget).whole()?.expand(&lookup, budget)
}

#[test]
fn quotes_escapes_and_variables_are_read_as_in_docker() {
    for (text, expected) in [
        (r#"$a "$a" '$a' \$a "\"\n" $ $none."#, r#"x.tar.gz x.tar.gz $a $a "\n $ ."#),
        ("${none:-${a}} ${empty:-b} ${empty-b}. ${a:+c} ${none+c}.", "x.tar.gz b . c ."),
        (
            "${a#*.} ${a##*.} ${a%.*} ${a%%.*} ${a/./-} ${a//./}",
            "tar.gz gz x.tar x x-tar.gz xtargz",
        ),
    ] {
        assert_eq!(expanded(text).unwrap(), expected);
    }
    for bad in ["'a", "\"a", "${a", "${}", "${a:1}", "${none:?}", &"${a:-".repeat(10_000)] {
        assert!(expanded(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_run_keeps_its_here_documents_however_the_file_was_saved() {
    let text = "# syntax=x\nfrom base\nRUN a \\ \n  # no\n\n  b\nRUN cat <<-A >f && cat << 'B'\n\t$x\n\tA\n# y\nB\n\
                RUN <<E\nc\nE\nRUN echo $((1 << 2)) '<<E' <<<x\nRUN [ -f x ]";
    let expected = [
        "a   b",
        "cat <<-A >f && cat << 'B'\n$x\nA\n# y\nB",
        "c\n",
        "echo $((1 << 2)) '<<E' <<<x",
        "[ -f x ]",
    ];
    for text in [text.into(), format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))] {
        let steps = parsed(&text).unwrap().stages.remove(0).steps.into_iter();
        let scripts = steps.map(|step| match step.effect {
            Effect::Run(Command::Shell(script)) => script,
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(scripts), expected);
    }
}

#[test]
fn only_the_stages_that_are_needed_are_built_and_have_their_files_sent() {
    let text = "ARG TAG=3\nFROM a AS unused\nCOPY u /\nFROM b:$TAG AS tools\nARG GIVEN=no\nCOPY $GIVEN /\n\
                FROM tools\nCOPY --from=other x /\nCOPY --from=1 y /\nCOPY [\"c d\", \"e\", \"/\"]";
    let mut recipe = parsed(text).unwrap();
    assert_eq!(Vec::from_iter(recipe.contexts().map(|it| it.0.join("+"))), ["a $b", "c d+e"]);
    let named = |name: &str| Source::ImageOrRegistry(name.into());
    let sources = Vec::from_iter(recipe.stages.iter().map(|stage| stage.from.clone()));
    assert_eq!(sources, [named("b:3"), named("other"), Source::Stage(0)]);
    assert_eq!(Vec::from_iter(earlier_stages(&mut recipe.stages[2]).map(|it| *it)), [1, 0, 0]);
    assert_eq!(parse(text, &Pairs::new(), Some("unused")).unwrap().stages[0].from, named("a"));
}

#[test]
fn what_cannot_be_built_is_refused_with_its_line() {
    let doubling = format!("FROM a\nENV a=x\n{}", "ENV a=$a$a\n".repeat(60));
    for (text, expected) in [
        ("", "no FROM"),
        ("RUN a", "line 1: only ARG"),
        ("FROM a\n\nRUNN a", "line 3: \"RUNN\" is no instruction"),
        ("FROM --platform=linux/arm64 a", "linux/amd64"),
        ("FROM a\nRUN <<E\nb", "line 2: no line ends"),
        ("FROM a\nRUN --mount=type=secret,id=x a", "does not support RUN --mount"),
        ("FROM a\nRUN []", "needs a command"),
        ("FROM a\nCOPY a", "a source and a destination"),
        ("FROM a\nCOPY $HOME/a /", "no ARG or ENV sets"),
        ("FROM a AS b\nCOPY --from=b a /", "from itself"),
        ("F\0R\0O\0M\0", "UTF-8"),
        (&doubling, "too long"),
    ] {
        let error = format!("{:#}", parsed(text).err().unwrap());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_password_is_for_one_registry_only() {
    let log_in = |text| parsed(text).unwrap().log_in(None, "a".into(), "b".into());
    assert!(log_in("FROM 127.0.0.1:1/a\nCOPY --from=127.0.0.1:1/b x /").is_ok());
    assert!(log_in("FROM 127.0.0.1:1/a\nCOPY --from=127.0.0.1:2/b x /").is_err());
}

#[test]
fn a_copy_takes_what_is_not_ignored_and_nothing_outside_the_context() {
    let outer = tempfile::tempdir().unwrap();
    let root = outer.path().join("context");
    for file in ["../outside", "a.txt", "b.log", "src/b.log", "src/c.pyc", "lib/keep", "lib/drop"] {
        std::fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
        std::fs::write(root.join(file), file).unwrap();
    }
    std::os::unix::fs::symlink("../outside", root.join("out")).unwrap();
    let rules = "\u{feff}.dockerignore\r\n# a.txt\r\n*.log\r\n**/*.pyc\r\n/lib/\r\n!lib/keep";
    std::fs::write(root.join(".dockerignore"), rules).unwrap();
    let pack = |pattern: &str| {
        let mut tar = Vec::new();
        Context::open(&root, Path::new("Dockerfile"))?
            .pack(&[pattern.into()], &mut tar)
            .map(|()| tar)
    };
    let names = |pattern| {
        let mut tar = tar::Archive::new(std::io::Cursor::new(pack(pattern).unwrap()));
        let name = |it: tar::Entry<_>| it.path().unwrap().display().to_string()[9..].to_owned();
        Vec::from_iter(tar.entries().unwrap().map(Result::unwrap).map(name)).join(" ")
    };
    assert_eq!(names(".").replace("context/", ""), "context a.txt lib lib/keep out src src/b.log");
    assert_eq!([names("*.*"), names("../s?c/*"), names("none*")], ["a.txt", "b.log", ""]);
    for absent in ["b.log", "out", "../outside", "lib/drop"] {
        assert!(pack(absent).unwrap_err().to_string().contains("the context has no"), "{absent}");
    }
    let before = pack(".").unwrap();
    std::fs::File::open(root.join("a.txt")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(pack(".").unwrap() == before, "a date would spoil the cache");
}

#[test]
fn each_way_in_which_a_short_file_stands_for_much_meets_the_budget() {
    let (long, short) = ("x".repeat(100_000), "a".repeat(1000));
    let numbered = |count, line: fn(usize) -> String| String::from_iter((0..count).map(line));
    let stages = "FROM first\n".repeat(500);
    let in_stage = |rest: String| format!("FROM a AS first\nARG A={long} S={short}\n{rest}");
    let texts = [
        in_stage(numbered(400, |it| format!("ARG B{it}=$A\n"))),
        in_stage(stages.clone()),
        format!("FROM a AS first\nARG {}\n{stages}", numbered(5000, |it| format!("B{it} "))),
        format!("ARG A={long}\nFROM a\nARG {}", "A ".repeat(1000)),
        format!("ARG A={long}\nARG {}\nFROM a", numbered(1000, |it| format!("B{it}=$A "))),
        in_stage(format!("ARG B={}", "${A:+}".repeat(1000))),
        in_stage(format!("ARG {}", "B=${S//a/$S} ".repeat(100))),
        in_stage(format!("ARG B=${{S#*{}b}}", "a".repeat(340))),
        in_stage(format!("COPY {}/", "$A ".repeat(1000))),
        in_stage(format!("COPY {}/{long}\n{}", "<<E ".repeat(900), "E\n".repeat(900))),
        in_stage(format!("ADD --chown={long} {}/", "http://a ".repeat(900))),
        in_stage(format!("COPY --from=b {}/", "a ".repeat(400_000))),
        in_stage(format!("SHELL [{}\"\"]", "\"\",".repeat(300_000))),
    ];
    for (number, text) in texts.iter().enumerate() {
        let error = parsed(text).err().map(|it| format!("{it:#}")).unwrap_or_default();
        assert!(error.contains("it may take 8 MiB"), "{number}: {error:.200}");
    }
}

#[test]
fn the_longest_ordinary_files_are_within_the_budget() {
    let script = "echo a line of a script that has $one variable\n".repeat(20_000);
    let step = "ENV PATH=/opt/${URL##*/}/bin\nCOPY --chown=app a b c ${URL%.*}/\nRUN make\n";
    let url = format!("https://example.com/{}/a.tar.gz", "x".repeat(100));
    parsed(&format!("FROM a\nCOPY <<E /script\n{script}E")).unwrap();
    parsed(&format!("FROM a\nARG URL={url}\n{}", step.repeat(330))).unwrap();
}
