//! When a Dockerfile's stage gets Roost's account `user`.
//!
//! A pulled image has no such account in Docker, and many Dockerfiles give its name or its number to an
//! account of their own. So it is added after the last step, unless a step counts on it before that.

use roost_init::USER;

use super::machine::Action;
use crate::recipe::{Command, Effect, Recipe};

/// The number that the account gets, unless that is taken.
const USUAL_ID: &str = "1000";
const MAKERS: [&str; 6] =
    ["useradd", "adduser", "groupadd", "addgroup", "/etc/passwd", "/etc/group"];

/// The number of the last step that looks as if it makes an account, or else 0.
pub fn last_to_make_accounts(recipe: &Recipe) -> usize {
    let makes = |text: &String| MAKERS.iter().any(|it| text.contains(it));
    let steps = Vec::from_iter(recipe.stages.iter().flat_map(|stage| &stage.steps));
    let last = steps.iter().rposition(|step| match &step.effect {
        Effect::Run(Command::Shell(script), _) => makes(script),
        Effect::Run(Command::Exec(words), _) => words.iter().any(makes),
        _ => false,
    });
    last.map_or(0, |index| index + 1)
}

/// Whether `action` cannot do without the account. Once the recipe `has_made_its_own` accounts, it is
/// enough that the action mentions it.
pub fn is_needed_by(action: &Action, has_made_its_own: bool) -> bool {
    let (owner, mentions) = match action {
        Action::Run { words, arguments, defaults, .. } => {
            let variables = arguments.iter().chain(&defaults.environment);
            let names = variables.filter(|it| it.1 == USER).map(|it| it.0.as_str()).chain([USER]);
            let names = std::collections::BTreeSet::from_iter(names);
            let mentions = words.iter().flat_map(|it| words_of(it)).any(|it| names.contains(it));
            (defaults.user.as_deref().unwrap_or_default(), mentions)
        }
        Action::Copy { placement: it, .. } => (&*it.owner, is_in_home(&it.destination)),
        Action::MakeDirectory { path, owner } => (&**owner, is_in_home(path)),
        _ => return false,
    };
    owner.split(':').any(|it| it == USER)
        || (mentions || owner.split(':').next() == Some(USUAL_ID)) && has_made_its_own
}

fn is_in_home(path: &str) -> bool {
    std::path::Path::new(path).starts_with(format!("/home/{USER}"))
}

fn words_of(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && !matches!(it, '_' | '-' | '.'))
}

#[cfg(test)]
mod tests {
    use roost_init::defaults::Defaults;
    use roost_types::Pairs;

    use super::*;

    #[test]
    fn a_step_that_counts_on_the_account_gets_it_and_one_that_makes_its_own_does_not() {
        for (user, script, later, is_needed) in [
            ("user", "make", "useradd app", true),
            ("1000", "make", "true", true),
            ("root", "chown -R user: /app", "true", true),
            ("root", "chown ${WHO} /app", "true", true),
            ("root", "cp a /home/user/", "true", true),
            ("root", "useradd -m -u 1000 user", "true", false),
            ("root", "echo adding a user", "groupadd -g 1000 $WHO", false),
            ("root", "pip install --user a && git config user.name b && ./setup", "true", false),
        ] {
            let text = format!("FROM a\nRUN {script}\nRUN {later}");
            let recipe = crate::dockerfile::parse(&text, &Pairs::new(), None).unwrap();
            let action = Action::Run {
                words: vec![script.into()],
                arguments: Pairs::from([("WHO".into(), USER.into())]),
                defaults: Defaults { user: Some(user.into()), ..Defaults::default() },
                mounts: Vec::new(),
            };
            assert_eq!(
                is_needed_by(&action, last_to_make_accounts(&recipe) < 1),
                is_needed,
                "{script}"
            );
        }
    }
}
