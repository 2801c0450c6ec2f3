//! A template's start command and its check. Each runs with the user, the directory and the variables
//! of the template that set it, which are kept on the root disk for those that are built on it.

use std::sync::Arc;

use anyhow::Context;
use roost_init::SEARCH_PATH;
use roost_init::defaults::Defaults;
use roost_types::Pairs;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::Build;
use super::agent::Agent;
use super::machine::json_of;
use super::stage::in_login_shell;
use crate::builder::RootDisk;
use crate::recipe::Start;
use crate::tuning::{READY_CHECK_INTERVAL, READY_TIMEOUT, UNCHECKED_START_TIME};

/// What is to be started in an image, and with which defaults.
pub struct Launch {
    start: Start,
    of_script: Defaults,
    of_check: Defaults,
    /// The guest has these before and after.
    of_image: Defaults,
}

impl Build {
    /// What is to be started in the image. A template that has no start command takes that of its source.
    pub(super) async fn launch_in(
        &self,
        agent: &Agent,
        mut of_image: Defaults,
        mut of_source: Defaults,
    ) -> anyhow::Result<Option<Launch>> {
        let mut start = self.recipe.start.clone().unwrap_or_default();
        let inherits = self.recipe.inherits_start && start.script.is_none();
        if inherits && self.is_plain() {
            // An image that is too old to build on is no template.
            let Ok(shown) = agent.own("show_defaults", &[]).await else { return Ok(None) };
            of_image = serde_json::from_slice(&shown)?;
            of_source.clone_from(&of_image);
        }
        let (mut of_script, mut of_check) = (of_image.clone(), of_image.clone());
        if inherits
            && let Some(script) = of_image.command.last()
            && of_image.entrypoint.is_empty()
            && of_image.command == in_login_shell(script)
        {
            start.script = Some(script.clone());
            let kept: Option<Defaults> =
                serde_json::from_slice(&agent.own("show_start", &["defaults"]).await?)?;
            of_script = kept.filter(|it| it.command == of_image.command).unwrap_or(of_source);
            if start.check.is_none() {
                start.check = serde_json::from_slice(&agent.own("show_start", &["check"]).await?)?;
                of_check.clone_from(&of_script);
            }
        }
        if start.script.is_some() {
            let check = serde_json::to_string(&start.check)?;
            agent.own("keep_start", &[&check, &json_of(&of_script)?]).await?;
        }
        let has_any = start.script.is_some() || start.check.is_some();
        Ok(has_any.then_some(Launch { start, of_script, of_check, of_image }))
    }
}

impl Launch {
    /// Leaves the command running, once its check has passed.
    pub async fn run(&self, agent: &Agent, disk: Arc<RootDisk>) -> anyhow::Result<()> {
        change_defaults(agent, &self.of_image, &self.of_script).await?;
        let begun = Notify::new();
        let run = async {
            if let Some(script) = &self.start.script {
                agent.log.say(format!("Starting {script}"));
                let (words, path) = (in_login_shell(script), self.path_of(&self.of_script));
                agent
                    .run_and_tell(&words, &path, &begun)
                    .await
                    .context("the start command failed")?;
            }
            begun.notify_one();
            std::future::pending().await
        };
        let check = async {
            begun.notified().await;
            change_defaults(agent, &self.of_script, &self.of_check).await?;
            self.until_ready(agent).await;
            change_defaults(agent, &self.of_check, &self.of_image).await
        };
        let late = || format!("it was not ready within {} s", READY_TIMEOUT.as_secs());
        tokio::select! {
            failed = run => failed,
            () = agent.guest.exited() => anyhow::bail!("its machine has ended"),
            ready = disk.within(READY_TIMEOUT, check) => ready.ok().with_context(late)?,
        }
    }

    async fn until_ready(&self, agent: &Agent) {
        let Some(check) = &self.start.check else { return sleep(UNCHECKED_START_TIME).await };
        agent.log.say(format!("Waiting for {check}"));
        let check = in_login_shell(&format!("{}{check}", include_str!("checks.sh")));
        while agent.run_quietly(&check, &self.path_of(&self.of_check)).await.is_err() {
            sleep(READY_CHECK_INTERVAL).await;
        }
    }

    /// A login shell takes the image's `PATH` from its profile, unless its command has one of its own.
    fn path_of(&self, defaults: &Defaults) -> Pairs {
        let path = defaults.environment.get("PATH");
        if path == self.of_image.environment.get("PATH") {
            return Pairs::new();
        }
        Pairs::from([("PATH".into(), path.cloned().unwrap_or_else(|| SEARCH_PATH.into()))])
    }
}

async fn change_defaults(agent: &Agent, from: &Defaults, to: &Defaults) -> anyhow::Result<()> {
    if from != to {
        agent.own("set_defaults", &[&json_of(to)?]).await?;
    }
    Ok(())
}
