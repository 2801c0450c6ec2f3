//! Describes this computer's processor as the closest of QEMU's versioned models, with the features in which
//! the two differ. So guests lose neither its instructions nor its defences, and later ones are not added.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use serde_json::{Value, json};

use super::{CpuModel, ask_qemu};

/// How the names of the features that no guest is given begin. Microcode and kernels have been known to take
/// the first four away, and the rest need hardware that a guest does not get.
const WITHHELD: [&str; 7] = ["hle", "rtm", "tsx-", "mpx", "sgx", "intel-pt", "arch-lbr"];
/// The same for those that a model keeps as it has them: parts of nesting, and a switch that is no feature.
const IGNORED: [&str; 2] = ["vmx", "lmce"];

/// A processor as QEMU expands it.
struct Expansion {
    name: String,
    family: u64,
    features: BTreeSet<String>,
}

impl Expansion {
    fn of(name: &str, answer: &Value) -> Option<Self> {
        let properties = answer["model"]["props"].as_object()?;
        let on = properties.iter().filter(|(name, it)| **it == true && !is_among(&IGNORED, name));
        let features = on.map(|(name, _)| name.clone()).collect();
        Some(Self { name: name.into(), family: properties.get("family")?.as_u64()?, features })
    }
}

fn is_among(beginnings: &[&str], feature: &str) -> bool {
    beginnings.iter().any(|it| feature.starts_with(it))
}

/// Models that this computer should be able to run, the best first. This blocks for some 300 ms.
pub fn names_for_own_processor(qemu: &Path) -> io::Result<Vec<CpuModel>> {
    let listed = call(qemu, [json!({"execute": "query-cpu-definitions"})])?;
    let versioned = (listed.first().and_then(Value::as_array).into_iter().flatten())
        .filter(|it| it["deprecated"] != true)
        .filter_map(|it| it["name"].as_str().filter(|name| name.contains("-v")));
    let names = Vec::from_iter(std::iter::once("host").chain(versioned));
    let expand = |name| {
        let model = json!({"name": name, "props": {"vmx": false, "svm": false, "pmu": false}});
        json!({"execute": "query-cpu-model-expansion", "arguments": {"type": "static", "model": model}})
    };
    let answers = call(qemu, names.iter().map(expand))?;
    let mut all = names.iter().zip(&answers).map(|(name, answer)| Expansion::of(name, answer));
    let own = all.next().flatten().ok_or_else(|| io::Error::other("QEMU has not described it"))?;
    Ok(describe(own, all.flatten()).iter().filter_map(|it| it.parse().ok()).collect())
}

/// The closest of the `models` with all of the processor's `own` features, and then with only those that
/// both have.
fn describe(mut own: Expansion, models: impl Iterator<Item = Expansion>) -> Vec<String> {
    own.features.retain(|it| !is_among(&WITHHELD, it));
    let distance = |it: &Expansion| {
        (it.family != own.family, it.features.symmetric_difference(&own.features).count())
    };
    let Some(closest) = models.min_by_key(distance) else { return Vec::new() };
    let only_in = |one: &Expansion, other: &Expansion, sign| {
        String::from_iter(one.features.difference(&other.features).map(|it| format!(",{sign}{it}")))
    };
    let common = closest.name.clone() + &only_in(&closest, &own, '-');
    vec![common.clone() + &only_in(&own, &closest, '+'), common]
}

/// What each of the `commands` returns, or null if it fails.
fn call(qemu: &Path, commands: impl IntoIterator<Item = Value>) -> io::Result<Vec<Value>> {
    let [first, last] = ["qmp_capabilities", "quit"].map(|it| json!({"execute": it}));
    let all = [first].into_iter().chain(commands).chain([last]);
    let output =
        ask_qemu(qemu, &["-qmp", "stdio"], &String::from_iter(all.map(|it| format!("{it}\n"))))?;
    if !output.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).into_owned()));
    }
    let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let answers = (messages.map_while(Result::ok))
        .filter(|it| it.get("return").or(it.get("error")).is_some());
    Ok(answers.skip(1).map(|it| it["return"].clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_closest_model_of_the_family_gets_every_feature_that_is_likely_to_stay() {
        let processor = |name: &str, family: u64, features: &str| {
            let mut properties = json!({"family": family, "3dnow": false});
            features.split(' ').for_each(|it| properties[it] = true.into());
            Expansion::of(name, &json!({"model": {"props": properties}})).unwrap()
        };
        let own = processor("host", 6, "avx avx2 fma rtm md-clear lmce vmx-ept");
        let models = [
            processor("Other-v1", 25, "avx avx2 fma md-clear"),
            processor("Old-v1", 6, "avx mpx"),
            processor("Near-v2", 6, "avx avx2 fma rtm vmx-vpid"),
        ];
        assert_eq!(describe(own, models.into_iter()), ["Near-v2,-rtm,+md-clear", "Near-v2,-rtm"]);
    }
}
