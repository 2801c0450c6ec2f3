//! What images are called, and whose builds may share what.

use roost_fence::image::{HIDDEN, is_hidden};
use roost_types::{Code, Name, Result, Settings};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::tuning::MAX_TITLE_BYTES;

/// The tag that a name has unless it ends in another.
pub const DEFAULT_TAG: &str = "default";

/// Whose a build is. It keeps its uploads and its cached steps apart from those of other scopes,
/// since a step may hold what is in no image.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// None for the operator.
    #[serde(deserialize_with = "checked_project")]
    pub project: Option<Name>,
}

/// The field must be there, so that damage to its key cannot make a build the operator's.
fn checked_project<'de, D: Deserializer<'de>>(stored: D) -> Result<Option<Name>, D::Error> {
    let project = Option::<Name>::deserialize(stored)?;
    project.iter().try_for_each(Name::validate_for_project).map_err(D::Error::custom)?;
    Ok(project)
}

impl Scope {
    /// What the image that has `title` in this scope is stored under.
    pub fn name_of(&self, title: &Title) -> Name {
        title.name().within(self.project.as_ref())
    }

    /// What the stored names of its images begin with.
    pub(crate) fn space(&self) -> String {
        self.project.as_ref().map(|project| project.space().to_string()).unwrap_or_default()
    }

    /// What the keys of its objects have after their kind.
    pub(crate) fn folder(&self) -> &str {
        self.project.as_ref().map_or("_", Name::as_str)
    }
}

/// What a client calls an image, such as `base` or `my_app:v1.2`.
///
/// An image's name is a DNS label. Any other title stands for a name that is made from its hash. So
/// each tag is an image of its own, and has all its chunks in common with the others of its build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "StoredTitle")]
pub struct Title {
    /// The part before the tag.
    pub template: String,
    /// Its tag.
    pub tag: String,
}

/// A title as a build's record has it, where it may have been damaged.
#[derive(Deserialize)]
struct StoredTitle {
    template: String,
    tag: String,
}

impl TryFrom<StoredTitle> for Title {
    type Error = &'static str;

    fn try_from(StoredTitle { template, tag }: StoredTitle) -> Result<Self, Self::Error> {
        let title = Self::parse(&format!("{template}:{tag}")).ok();
        title.filter(|it| it.template == template).ok_or("no client can have given this title")
    }
}

impl Title {
    /// Reads `NAME` or `NAME:TAG`.
    pub fn parse(text: &str) -> Result<Self> {
        let (template, tag) = text.split_once(':').unwrap_or((text, DEFAULT_TAG));
        let template = checked(template, "name", b"-_./")?.to_ascii_lowercase();
        Self { template, tag: String::new() }.with_tag(tag)
    }

    /// The same template with another tag.
    pub fn with_tag(&self, tag: &str) -> Result<Self> {
        Ok(Self { template: self.template.clone(), tag: checked(tag, "tag", b"-_.")?.into() })
    }

    /// The name of the image.
    pub fn name(&self) -> Name {
        match self.tag == DEFAULT_TAG {
            true => self.template_name(),
            false => label(&format!("{}{}", self.start_of_tags(), digits(&self.tag))),
        }
    }

    /// The name of its template's image that has the default tag.
    pub fn template_name(&self) -> Name {
        let plain = self.template.parse().ok().filter(|it: &Name| it.project().is_none());
        plain.unwrap_or_else(|| label(&stand_in(&self.template)))
    }

    /// What the names of its template's other images begin with.
    pub fn start_of_tags(&self) -> String {
        stand_in(self.template_name().as_str()) + "-"
    }

    /// Refuses one that no new image may have.
    pub fn validate_for_image(&self) -> Result<()> {
        let name = self.template_name();
        let why = match name.as_str() {
            Settings::PROBE_IMAGE => "that name is the built-in image's".into(),
            _ if is_hidden(&name) => format!("names that begin with {HIDDEN} are kept for builds"),
            _ => return Ok(()),
        };
        Err(Code::NameTaken.because(why))
    }
}

impl From<&Name> for Title {
    fn from(name: &Name) -> Self {
        Self { template: name.to_string(), tag: DEFAULT_TAG.into() }
    }
}

impl std::fmt::Display for Title {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.tag == DEFAULT_TAG {
            true => f.write_str(&self.template),
            false => write!(f, "{}:{}", self.template, self.tag),
        }
    }
}

fn checked<'a>(text: &'a str, what: &str, marks: &[u8]) -> Result<&'a str> {
    let is_fit = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || marks.contains(&byte));
    let begins_well = text.starts_with(|first: char| first.is_ascii_alphanumeric());
    if is_fit && begins_well && text.len() <= MAX_TITLE_BYTES {
        return Ok(text);
    }
    let (shown, marks) = (String::from_iter(text.chars().take(80)), marks.escape_ascii());
    Err(Code::BadRequest.because(format!(
        "{shown:?} is not a valid {what}: use 1 to {MAX_TITLE_BYTES} letters, digits and any of \
         {marks}, with a letter or a digit first"
    )))
}

/// The start of `text`, for a person to know it by, and its hash.
fn stand_in(text: &str) -> String {
    let start = text.chars().take(32).map(|it| if it.is_ascii_alphanumeric() { it } else { '-' });
    format!("{}--{}", String::from_iter(start), digits(text))
}

fn digits(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..14].into()
}

fn label(text: &str) -> Name {
    text.parse().expect("it is short enough, and begins and ends with a letter or a digit")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_title_has_a_name_of_its_own_and_a_templates_name_stands_for_the_template() {
        let name = |text: &str| Title::parse(text).unwrap().name();
        let long = "x".repeat(MAX_TITLE_BYTES);
        let titles = ["my-app", "my_app", "my/app", "my-app:v1", "my_app:v1", "my_app:V1", &long];
        let names = titles.into_iter().chain([&*format!("{long}:{long}")]).map(name).collect();
        assert_eq!(BTreeSet::len(&names), 8);
        assert_eq!(name("My-App:default").as_str(), "my-app");
        assert_eq!(name(&format!("{}:v1", name("my_app"))), name("my_app:v1"));
        assert_eq!(name("my__app").project(), None);
        for bad in ["", "_a", "a:", "a:b:c", "a b", "é", &format!("{long}x")] {
            assert!(Title::parse(bad).is_err(), "{bad}");
        }
        for kept in ["probe", "probe:v1", "0---a", "0___a"] {
            assert!(Title::parse(kept).unwrap().validate_for_image().is_err(), "{kept}");
        }
    }
}
