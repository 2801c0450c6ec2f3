//! Fleets with Linux machines. The image is built once for each build of `roost`, and kept as
//! files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use futures::{StreamExt, stream};
use roost_store::{Backend, Condition, Part};
use tokio::process::Command;

use super::processes::{roost, succeeds};
use super::*;

fn kept() -> PathBuf {
    Path::new(env!("CARGO_TARGET_TMPDIR")).join("linux")
}

impl Lab {
    /// A fleet with the image `base`.
    pub async fn with_linux(hosts: usize) -> Self {
        let lab = Self::start(hosts).await;
        lab.add_base_image().await;
        lab
    }

    pub async fn add_base_image(&self) {
        let (objects, stamp) = (kept().join("base"), kept().join("built-by"));
        let this_build = format!("{:?}", fs::metadata(ROOST).unwrap().modified().unwrap());
        fs::create_dir_all(kept()).unwrap();
        let lock = File::create(kept().join("lock")).unwrap();
        let lock = tokio::task::spawn_blocking(|| lock.lock().map(|()| lock)).await.unwrap();
        if fs::read_to_string(&stamp).ok().as_ref() != Some(&this_build) {
            let output = self.image_command("build base").output().await.unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            let _ = fs::remove_dir_all(&objects);
            fs::create_dir(&objects).unwrap();
            let index =
                self.objects("index/").await.into_iter().filter(|it| it.0.contains("image."));
            for (key, _) in index.chain(self.objects("images/").await) {
                let object = self.store.get(&key, Part::Whole).await.unwrap();
                fs::write(objects.join(key.replace('/', "+")), object.bytes).unwrap();
            }
            return fs::write(stamp, this_build).unwrap();
        }
        drop(lock);
        let mut files: Vec<_> =
            fs::read_dir(objects).unwrap().map(|it| it.unwrap().path()).collect();
        // The marker comes last, or a host might take the image for one that was never born.
        files.sort();
        let marker = files.pop().unwrap();
        let put = async |file: PathBuf| {
            let key = file.file_name().unwrap().to_str().unwrap().replace('+', "/");
            let body = vec![fs::read(&file).unwrap().into()];
            self.store.put(&key, body, Condition::None).await.unwrap();
        };
        stream::iter(files).for_each_concurrent(4, put).await;
        put(marker).await;
    }

    /// `roost image`, with these words, on this fleet's bucket.
    pub fn image_command(&self, words: &str) -> Command {
        let mut command = Command::new(ROOST);
        let (endpoint, url) = self.bucket_location();
        command.arg("image").args(words.split(' ')).current_dir(self.dir()).kill_on_drop(true);
        command.env("ROOST_BUCKET", url).env("ROOST_BUCKET_ENDPOINT", endpoint);
        command.env("AWS_ACCESS_KEY_ID", &self.spec().access_key_id);
        command.env("AWS_SECRET_ACCESS_KEY", &self.spec().secret_access_key);
        command.env("ROOST_DOWNLOADS", kept().join("downloads"));
        // Every test copies the image. The stage `frameworks` tests the whole one.
        command.env("ROOST_MINIMAL", "true");
        command
    }

    /// `roost`, with these words, on the hosts that are running.
    pub fn cli(&self, words: &str) -> Command {
        let url = |host| format!("http://{}", self.client(host).addr());
        let urls: Vec<_> = self.running().into_iter().map(url).collect();
        let mut command = roost(self.dir(), words);
        command.env("ROOST_URL", urls.join(",")).env("ROOST_TOKEN", &self.spec().token);
        command
    }

    /// Creates a machine of the image `base`, which sleeps only when told unless `flags` say
    /// otherwise.
    pub async fn create_linux(&self, name: &str, flags: &str) {
        let mut command = self.cli(&format!("create {name} {flags}"));
        command.env_remove("ROOST_IMAGE").env("ROOST_CREATE_IDLE_TIMEOUT_MS", "0");
        succeeds(&mut command).await;
    }

    /// Runs a script that must succeed in a machine, and gives what it printed, trimmed.
    pub async fn sh(&self, name: &str, script: &str) -> String {
        let mut command = self.cli(&format!("exec {name} -- sh -c"));
        succeeds(command.arg(script)).await.trim().to_owned()
    }
}
