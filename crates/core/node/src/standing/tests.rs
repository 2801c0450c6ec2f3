//! Tests.

#[test]
fn fixtures() {
    roost_fixtures::check_format::<super::roll_call::Message>(
        "roll-call",
        roost_fixtures::Kept::Sent,
    );
}
