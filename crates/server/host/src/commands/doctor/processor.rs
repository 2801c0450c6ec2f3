//! Which processor this host's guests would boot on, and so whether sleepers' memory outlasts new microcode.

use roost_driver::Driver;
use roost_fence::Fence;
use roost_qemu::{Accel, CpuChoice, QemuDriver};
use roost_store::{Bucket, Class};
use roost_types::{Env, SystemRuntime};

use super::Finding;
use super::Verdict::{Fine, Skipped, Weak};

const AT_RISK: &str = "guests get this computer's own, so new microcode or a new kernel may make \
                       every sleeping machine boot";

pub(super) async fn check(url: &str, endpoint: Option<&str>) -> Finding {
    examine(url, endpoint).await.unwrap_or_else(|error| Skipped.because(error))
}

async fn examine(url: &str, endpoint: Option<&str>) -> anyhow::Result<Finding> {
    let driver = QemuDriver::new(Accel::Auto, Default::default()).ok();
    let Some(driver) = driver.filter(|it| it.platform().is_some_and(|it| it.has_kvm())) else {
        return Ok(Skipped.because("it is named only for guests under KVM"));
    };
    let env = Env::new(SystemRuntime::current());
    let bucket = Bucket::new(env.clone(), roost_store::connect(&env, url, endpoint)?);
    let fleet = Fence::new(env, bucket).read_fleet(Class::Waiting).await?;
    let models = fleet.map_or(Some(Vec::new()), |it| it.cpu_models);
    let given = std::env::var("ROOST_CPU_MODEL").unwrap_or_default();
    let models = match (given.parse().ok(), models) {
        (Some(CpuChoice::Named(_)), _) => {
            return Ok(Fine.because(format!("{given}, as it is told")));
        }
        (Some(CpuChoice::Host), _) => {
            return Ok(Weak.because(AT_RISK).fix("unset ROOST_CPU_MODEL"));
        }
        (None, None) => {
            let how = "start a host with ROOST_CPU_MODEL=fleet, restart the others, and make your images again";
            return Ok(Weak.because(format!("the fleet has named none: {AT_RISK}")).fix(how));
        }
        (_, models) => models.unwrap_or_default(),
    };
    let apart = |what: &str| {
        Weak.because(format!("it cannot run the fleet's first model, and {what}"))
            .fix("keep two hosts of this kind, since memory moves only between hosts of one model")
    };
    Ok(match driver.choice_among(&models)? {
        Some(0) => Fine.because(format!("the fleet's, {}", models[0])),
        Some(later) => apart(&format!("runs {}", models[later])),
        None if models.is_empty() => Fine.because("the first host with KVM will name the fleet's"),
        None => apart("would add one of its own"),
    })
}
