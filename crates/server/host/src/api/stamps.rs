//! Stamps, with which a delete names the very volume, image or project that a list has shown.
//!
//! A stamp goes in the path, since a host of an earlier release refuses that, and would ignore a header.

use axum::extract::{FromRequestParts, Query};
use http::request::Parts;
use roost_image::Listed;
use roost_node::ProjectLife;
use roost_types::{Code, Name, Position};
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Refused, Reply, bad};

/// What tells one thing from the others that have had its name.
pub trait Stamp: Sized {
    fn write(&self) -> String;
    fn read(text: &str) -> Option<Self>;
}

impl Stamp for Position {
    fn write(&self) -> String {
        self.to_string()
    }

    fn read(text: &str) -> Option<Self> {
        Self::parse(text)
    }
}

impl Stamp for ProjectLife {
    fn write(&self) -> String {
        self.0.to_string()
    }

    fn read(text: &str) -> Option<Self> {
        text.parse().ok().map(Self)
    }
}

impl Stamp for Listed {
    fn write(&self) -> String {
        let parts = [self.nonce.map(|it| it.to_string()), self.build.map(|it| it.to_string())];
        parts.map(Option::unwrap_or_default).join("-")
    }

    fn read(text: &str) -> Option<Self> {
        let (nonce, build) = text.split_once('-')?;
        Some(Self { nonce: nonce.parse().ok(), build: build.parse().ok() })
            .filter(|it| *it != Self::default() && it.write() == text)
    }
}

/// Whether a list is to have stamps.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WithStamps {
    /// Give each item a `stamp`, with which a delete spares any later one of its name.
    #[param(default = false)]
    #[serde(default)]
    stamps: bool,
}

impl WithStamps {
    /// What an item's field `stamp` is to be.
    pub fn show(&self, stamp: &impl Stamp) -> Option<String> {
        self.stamps.then(|| stamp.write())
    }
}

impl<S: Send + Sync> FromRequestParts<S> for WithStamps {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        Query::try_from_uri(&parts.uri).map(|Query(wanted)| wanted).map_err(bad)
    }
}

/// What a delete is meant for.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Stamped {
    /// A DNS label. If `@` and a list's `stamp` follow, the call gets 404 once another has the name.
    #[param(pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?(@[0-9a-f-]{1,64})?$")]
    name: String,
}

impl Stamped {
    /// The name, and the stamp if there is one.
    pub fn split<S: Stamp>(&self) -> Reply<(Name, Option<S>)> {
        let (name, stamp) = self.name.split_once('@').unzip();
        let name: Name = name.unwrap_or(&self.name).parse()?;
        let unknown = || Code::NotFound.because(format!("no list has given {name} that stamp"));
        let stamp = stamp.map(|text| S::read(text).ok_or_else(unknown)).transpose()?;
        Ok((name, stamp))
    }
}
