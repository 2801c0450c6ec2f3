//! A deleted project's name is given out again only once no host accepts its tokens.

use roost_node::{Node, Quotas, TokenInfo};
use roost_sim::{Setup, Symptom, name};
use roost_types::Code;

use crate::projects::{call_as, make_project};
use crate::script::*;

/// S3064. The hosts that are cut off witness each other, and so ride out the loss of the bucket.
#[test]
fn a_projects_name_is_kept_while_hosts_that_ride_out_an_outage_accept_its_tokens() {
    for (ride_out_s, keeps_bucket_for_ms) in [(55, 0), (55, 9000), (20, 0), (6, 0)] {
        scenario_times(2, Setup { ride_out: seconds(ride_out_s), ..hosts(6) }, async |world| {
            let (all, id) = (world.hosts(), || name("alpha__old"));
            let (near, far) = all.split_at(3);
            make_project(&near[0], "alpha", Quotas::default()).await;
            let token = TokenInfo { id: id(), expires_unix_ms: u64::MAX };
            let make = |node: Node| async move { node.create_token(token, Vec::new()).await };
            call_as(&near[0], "alpha", make).await.expect("all is well");
            world.pass_ms(2000).await;
            let _cut = split(world, near, far);
            world.pass_ms(5000).await;
            let delete = |node: Node| async move { node.delete_project(&name("alpha")).await };
            let lose_bucket = async {
                world.pass_ms(keeps_bucket_for_ms).await;
                let lose = |host| world.break_bucket(bucket(Some(host), Symptom::Refused));
                Vec::from_iter(far.iter().map(|host| lose(host)))
            };
            let (deleted, _lost) = futures::join!(call_as(&near[0], "alpha", delete), lose_bucket);
            deleted.expect("the bucket is there");

            let (deleted_at, quotas) = (world.now(), Quotas::default());
            let found =
                |node: Node| async move { node.create_project(&name("alpha"), quotas, None).await };
            while let Err(code) = call_as(&near[0], "alpha", found).await {
                assert!(code == Code::Unavailable && world.now() < deleted_at + seconds(115));
                world.pass_ms(500).await;
            }
            let stands =
                |node: Node| async move { node.token_stands(&id(), true, node.deadline()).await };
            for host in far {
                assert_ne!(call_as(host, "alpha", stands).await, Ok(true), "{ride_out_s}");
            }
        });
    }
}
