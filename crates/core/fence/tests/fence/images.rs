//! Deletes of an image that outlast their callers.

use roost_types::Shape;
use roost_types::tuning::REQUEST_DEADLINE;

use super::*;

impl Host {
    async fn make_image(&self) {
        let shape: Shape = roost_types::Settings::default().shape();
        let builder = self.fence.begin_image(&name(), shape).await.expect("a bucket");
        let builder = builder.expect("the name is free");
        let mut image = builder.last().image().expect("it is being built").clone();
        image.is_ready = true;
        builder.resign(State::Image(image.into()), CLASS).await.expect("no rival");
    }

    async fn delete_image(&self) -> bool {
        let deleted = self.fence.delete_image(&name(), self.env.now() + REQUEST_DEADLINE).await;
        deleted.is_ok_and(|tombstone| tombstone.is_some())
    }
}

/// Has the image replaced while a delete suffers `fault`, which ends after `held_up`.
async fn replace_under_a_delete(fault: Fault, held_up: Duration) {
    let [late, other] = hosts();
    other.make_image().await;
    late.suffer(fault);
    let replace = async {
        sleep(held_up / 2).await;
        assert!(other.delete_image().await);
        other.make_image().await;
        sleep(held_up / 2).await;
        late.suffer(Fault::None);
    };
    let (has_deleted, ()) = tokio::join!(late.delete_image(), replace);
    assert!(!has_deleted && other.delete_image().await, "the new image was deleted");
}

#[tokio::test(start_paused = true)]
async fn a_delete_whose_tombstone_lost_spares_the_next_image_of_that_name() {
    for held_up_s in [2, 60] {
        replace_under_a_delete(Fault::NoWrites, Duration::from_secs(held_up_s)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_reads_the_log_after_its_deadline_deletes_nothing() {
    let [host] = hosts();
    host.make_image().await;
    host.suffer(Fault::SlowReads);
    let deadline = host.env.now() + Duration::from_millis(500);
    assert!(host.fence.delete_image(&name(), deadline).await.is_err());
    assert!(host.delete_image().await);
}
