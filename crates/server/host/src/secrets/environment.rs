//! A machine's variables. Each value is encrypted by itself, so that a fork can add to them without a key.

use std::collections::BTreeMap;

use roost_types::{Code, Encrypted, Error, Pairs, Profile, Result};

use super::Keyring;

fn purpose(name: &str) -> String {
    format!("the variable {name}")
}

fn lost(name: &str) -> Error {
    Code::Damaged.because(format!(
        "the variable {name} cannot be decrypted, so nothing was run. Start one host with the cluster \
         key that it was stored under in ROOST_CLUSTER_KEY_ALSO, or see `roost fsck`. If the key is \
         gone, set them all again with `roost update --env`"
    ))
}

impl Keyring {
    pub async fn encrypt_environment(&self, plain: &Pairs) -> Result<BTreeMap<String, Encrypted>> {
        Profile::validate_environment(plain)?;
        let mut encrypted = BTreeMap::new();
        for (name, value) in plain {
            encrypted.insert(name.clone(), self.encrypt(&purpose(name), value).await?);
        }
        Ok(encrypted)
    }

    /// A machine's variables. It fails if one cannot be read, since without it a command means
    /// something else: `$WORK/` would be `/`.
    pub async fn environment_of(&self, profile: &Profile) -> Result<Pairs> {
        let mut plain = profile.environment.unpack();
        for (name, value) in &profile.encrypted_environment.unpack() {
            let value = self.decrypt(&purpose(name), value).await?;
            plain.insert(name.clone(), value.ok_or_else(|| lost(name))?);
        }
        Ok(plain)
    }
}
