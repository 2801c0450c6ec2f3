//! Making, changing and deleting webhooks.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::StreamExt;
use roost_fence::document::Change;
use roost_fence::project::ProjectLife;
use roost_fence::tallies::WebhookTallies;
use roost_fence::webhooks::{Webhook, WebhookSettings, Webhooks};
use roost_gossip::Status;
use roost_store::Class;
use roost_types::{Code, Error, Name, Result};

use super::Node;
use crate::calls::{Answer, Call};
use crate::deliveries::Backlog;
use crate::tuning::events::{CLOCK_SKEW_MS, MAX_WEBHOOKS, TELL_HOSTS_FOR};

type ByName = BTreeMap<Name, Webhook>;

fn no_webhook(name: &Name) -> Error {
    Code::NotFound.because(format!("there is no webhook {name}; `roost webhook ls` lists them"))
}

#[roost_types::boxed]
impl Node {
    /// The caller's webhooks. The operator's are sent the events of every machine.
    pub async fn webhooks(&self) -> Result<ByName> {
        let read =
            self.in_time(self.host.fence.webhooks(self.project(), Class::Waiting).read()).await?;
        Ok(read.map(|it| it.0.by_name).unwrap_or_default())
    }

    /// One of them.
    pub async fn webhook(&self, name: &Name) -> Result<Webhook> {
        self.webhooks().await?.remove(name).ok_or_else(|| no_webhook(name))
    }

    /// What has not reached one of them. A host that does not answer is counted by its last tally.
    pub async fn webhook_backlog(&self, name: &Name) -> Result<Backlog> {
        let _place = self.take_readers_place()?;
        let asking = self.ask_all(Call::WebhookBacklog(self.project.clone(), name.clone()));
        let record = self.host.fence.tallies(self.project(), Class::Waiting);
        let (webhook, read, answers, absent) = futures::join!(
            self.webhook(name),
            self.in_time(record.read()),
            asking.collect::<Vec<_>>(),
            self.host.absences.look_for_all()
        );
        let (webhook, mut all) = (webhook?, read?.map(|it| it.0).unwrap_or_default());
        let WebhookTallies { given_up, tallies, .. } = &*all.of(&webhook);
        let mut waiting = BTreeMap::from_iter(tallies.values().map(|it| (it.holder, it.waiting)));
        let mut sum = Backlog::default();
        for (host, answer) in answers.into_iter().chain(absent.into_iter().map(|it| (it, None))) {
            let pending = waiting.remove(&host.id).unwrap_or(0);
            sum = sum
                + match answer {
                    Some(Answer::Backlog(backlog)) => backlog,
                    _ => Backlog { pending, ..Backlog::default() },
                };
        }
        // The other tallies are of hosts that have crashed, or that have left their events for an heir.
        let lost = |(holder, count): (_, u64)| async move {
            let has_handed_over = self.host.fence.has_handed_events_over(holder).await;
            has_handed_over.map(|it| if it { 0 } else { count })
        };
        let lost = Vec::from_iter(waiting.into_iter().filter(|it| it.1 > 0).map(lost));
        let lost = self.in_time(futures::future::try_join_all(lost)).await?;
        sum.given_up += given_up + lost.into_iter().sum::<u64>();
        Ok(sum)
    }

    /// When a host was last lost, if `webhook` had been made by then. Its figures lack the events that came
    /// after that host's last tally.
    pub async fn webhook_gap(&self, webhook: &Webhook) -> Result<Option<u64>> {
        let _place = self.take_readers_place()?;
        let alive = self.hosts_with_events().into_iter().filter(|it| it.status == Status::Alive);
        let alive = alive.map(|it| it.incarnation.id).collect();
        let gap = self.in_time(self.host.fence.latest_gap(&alive)).await?;
        Ok(gap.filter(|&unix_ms| unix_ms + CLOCK_SKEW_MS >= webhook.created_unix_ms))
    }

    /// Makes a webhook. A repeat gets the first one as it was made, whatever has been changed since.
    pub async fn create_webhook(
        &self,
        name: &Name,
        settings: WebhookSettings,
        idempotency_key: Option<&str>,
    ) -> Result<Webhook> {
        let request =
            self.request_id(idempotency_key, &("webhook", name, &settings.url, &settings.kinds));
        let (created_unix_ms, since_unix_ms) =
            (self.unix_time_ms(), self.start_of_new_events().await?);
        let was_made_enabled = Some(settings.is_enabled);
        let new = Webhook { request, created_unix_ms, since_unix_ms, settings, was_made_enabled };
        let is_another = |it: &Webhook| {
            it.request != request || it.was_made_enabled.or(was_made_enabled) != was_made_enabled
        };
        self.change_webhooks(None, |all, _| {
            match all.entry(name.clone()).or_insert_with(|| new.clone()).clone() {
                other if is_another(&other) => {
                    Err(Code::NameTaken.because(format!("there is already a webhook {name}")))
                }
                _ if all.len() > MAX_WEBHOOKS => Err(Code::QuotaExceeded.because(format!(
                    "a project may have {MAX_WEBHOOKS} webhooks; delete one first"
                ))),
                made => {
                    let secret = made.settings.secret;
                    Ok(Webhook {
                        settings: WebhookSettings { secret, ..new.settings.clone() },
                        ..made
                    })
                }
            }
        })
        .await
    }

    /// No event from now on is earlier than this, and none of an earlier project of this name is as late.
    async fn start_of_new_events(&self) -> Result<u64> {
        let unix_ms = self.unix_time_ms().saturating_sub(CLOCK_SKEW_MS);
        let Some(project) = self.project() else { return Ok(unix_ms) };
        Ok(unix_ms.max(self.open_project(project).await?.freed_unix_ms))
    }

    /// Changes a webhook. Events that are waiting for it go by its new settings.
    pub async fn update_webhook(
        &self,
        name: &Name,
        change: impl Fn(&mut WebhookSettings),
    ) -> Result<Webhook> {
        let since_unix_ms = self.start_of_new_events().await?;
        self.change_webhooks(None, |all, _| {
            let webhook = all.get_mut(name).ok_or_else(|| no_webhook(name))?;
            let was_enabled = webhook.settings.is_enabled;
            change(&mut webhook.settings);
            if webhook.settings.is_enabled && !was_enabled {
                webhook.since_unix_ms = since_unix_ms;
            }
            Ok(webhook.clone())
        })
        .await
    }

    /// Deletes a webhook.
    pub async fn delete_webhook(&self, name: &Name) -> Result<()> {
        self.change_webhooks(None, |all, is_repeat| {
            if all.remove(name).is_some() || is_repeat { Ok(()) } else { Err(no_webhook(name)) }
        })
        .await
    }

    /// Deletes them all, for a project that is closing in this `life`.
    pub(crate) async fn delete_webhooks(&self, life: ProjectLife) -> Result<()> {
        self.change_webhooks(Some(life), |all, _| Ok(std::mem::take(all))).await.map(drop)
    }

    /// Makes a `change`, which is told whether it may be given its own result. Then it tells all hosts.
    ///
    /// The project is checked between the read and the write, and one that is `closing` writes even if
    /// nothing changes. So no write lands after a project's delete.
    async fn change_webhooks<T>(
        &self,
        closing: Option<ProjectLife>,
        change: impl Fn(&mut ByName, bool) -> Result<T>,
    ) -> Result<T> {
        let (env, change, has_written) = (self.env(), &change, &AtomicBool::new(false));
        let apply = |last: Option<Webhooks>| async move {
            match self.project().zip(closing) {
                Some((project, life)) => self.check_closing(project, life).await?,
                None => drop(self.project_life().await?),
            }
            let last = last.unwrap_or_default();
            let mut next = last.clone();
            let outcome = change(&mut next.by_name, has_written.load(Relaxed))?;
            has_written.fetch_or(next != last, Relaxed);
            Ok::<_, Error>(match next == last && closing.is_none() {
                true => Change::Keep(outcome),
                false => Change::Write(next, outcome),
            })
        };
        let record = self.host.fence.webhooks(self.project(), Class::Waiting);
        let outcome = self.in_time(record.update(apply)).await;
        if !has_written.load(Relaxed) {
            return outcome;
        }
        let (node, (told, is_told)) = (self.clone(), tokio::sync::oneshot::channel());
        env.spawn(async move {
            let _ = told.send(node.ask_all(Call::ReadWebhooks(node.project.clone())).count().await);
        });
        let _ = env.timeout_at(self.deadline().min(env.now() + TELL_HOSTS_FOR), is_told).await;
        outcome.map_err(|error| {
            if error.code.is_retryable() { error.after_possible_effect() } else { error }
        })
    }
}
