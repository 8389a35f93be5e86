//! The `loom` command against real nodes. This program is also those nodes, which is why it has a `main` of its own.

mod arcade;
mod auction;
mod backups;
mod bans;
mod cut_off;
mod dead_letters;
mod deploys;
mod destinations;
mod erasure;
mod everyday;
mod forks;
mod founding;
mod grants;
mod in_place;
mod inn;
mod insight;
mod late_changes;
mod leftovers;
mod manor;
mod mint;
mod nested_pieces;
mod old_backup;
mod paused;
mod places;
mod reach;
mod repeats;
mod rescues;
mod restored_builds;
mod restored_names;
mod s3;
mod services;
mod shell;
mod shire;
mod subtrees;
mod tasks;
mod till;
mod unknowns;
mod vault;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};
use loom_test_apps::guild;

/// The variable that tells a node which application to run.
const APPLICATION: &str = "LOOM_TEST_APPLICATION";

macro_rules! trials {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || {
            $test();
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    if matches!(std::env::args().nth(1).as_deref(), Some("node" | "fork" | "stored-schema")) {
        return match std::env::var(APPLICATION).as_deref() {
            Ok("arcade") => loom::main::<arcade::Arcade>(),
            Ok("archive") => loom::main::<loom_test_apps::archive::Archive>(),
            Ok("port") => loom::main::<restored_names::Port>(),
            Ok("attic") => loom::main::<loom_test_apps::attic::Attic>(),
            Ok("auction") => loom::main::<auction::Auction>(),
            Ok("cellar") => loom::main::<loom_test_apps::cellar::Cellar>(),
            Ok("bank") => loom::main::<rescues::bank::Bank>(),
            Ok("caravan") => loom::main::<loom_test_apps::caravan::Caravan>(),
            Ok("fair") => loom::main::<loom_test_apps::fair::Fair>(),
            Ok("guild-added") => loom::main::<guild::added::Guild>(),
            Ok("guild-botched") => loom::main::<guild::botched::Guild>(),
            Ok("guild-first") => loom::main::<guild::first::Guild>(),
            Ok("guild-renamed") => loom::main::<guild::renamed::Guild>(),
            Ok("guild-retired") => loom::main::<guild::retired::Guild>(),
            Ok("guild-retyped") => loom::main::<guild::retyped::Guild>(),
            Ok("guild-upgraded") => loom::main::<guild::upgraded::Guild>(),
            Ok("realm") => loom::main::<loom_test_apps::realm::Realm>(),
            Ok("harbor") => loom::main::<loom_test_apps::harbor::Harbor>(),
            Ok("inn-first") => loom::main::<inn::first::Inn>(),
            Ok("inn-second") => loom::main::<inn::second::Inn>(),
            Ok("mint") => loom::main::<mint::Mint>(),
            Ok("tavern") => loom::main::<loom_test_apps::tavern::Tavern>(),
            Ok("treasury") => loom::main::<loom_test_apps::treasury::Treasury>(),
            Ok("shire-cents") => loom::main::<shire::cents::Shire>(),
            Ok("shire-first") => loom::main::<shire::first::Shire>(),
            Ok("shire-manor") => loom::main::<manor::first::Manor>(),
            Ok("shire-manor-second") => loom::main::<manor::second::Manor>(),
            Ok("shire-homed") => loom::main::<grants::homed::Crown>(),
            Ok("shire-homeless") => loom::main::<grants::homeless::Crown>(),
            Ok("shire-retired") => loom::main::<shire::retired::Shire>(),
            Ok("till") => loom::main::<till::Till>(),
            Ok("vault") => loom::main::<vault::Vault>(),
            _ => loom::main::<emberfall::World>(),
        };
    }
    let trials = trials![
        backups::gold_and_players_are_conserved,
        backups::a_subtree_comes_back_as_it_was_with_later_stamps,
        backups::a_damaged_partial_or_foreign_file_changes_nothing,
        backups::follow_ups_and_timers_in_flight_happen_once,
        backups::long_values_and_long_listings_survive,
        backups::a_directory_takes_only_what_is_new_and_gives_each_moment_back,
        backups::so_does_a_bucket_of_a_real_s3_server,
        dead_letters::a_move_after_a_restore_takes_no_output_for_their_tally,
        dead_letters::a_retry_of_all_says_which_it_leaves_for_want_of_a_receiver,
        dead_letters::they_are_kept_through_failures_and_a_restore_and_retried_once,
        deploys::a_build_that_can_not_talk_to_the_nodes_passes_only_for_a_full_stop,
        deploys::a_bad_build_is_refused_and_one_that_declares_its_change_is_rolled_out,
        deploys::a_backup_carries_its_schema_and_a_failing_upgrade_is_shown,
        deploys::an_upgrade_of_all_misses_no_context_that_has_left_its_address_to_a_namesake,
        deploys::a_restored_subtree_takes_its_unique_names_unless_one_is_taken,
        destinations::a_backup_goes_through_a_pipe_and_comes_back_through_one,
        destinations::no_message_goes_into_a_backup,
        destinations::a_restore_reads_an_input_that_it_could_not_open,
        destinations::a_command_that_asks_to_leave_kinds_out_is_refused,
        destinations::a_backup_that_its_reader_drops_has_failed,
        destinations::a_backup_goes_where_a_link_or_a_named_pipe_leads,
        erasure::erased_data_leaves_backups_and_the_files_of_idle_nodes,
        everyday::a_cluster_is_founded_played_and_looked_into,
        everyday::a_caller_can_be_any_player,
        everyday::contexts_and_nodes_are_rearranged,
        everyday::failures_say_what_to_do_next,
        bans::they_are_in_force_before_a_restored_world_opens,
        bans::as_many_as_a_cluster_keeps_go_through_a_series_and_a_rescue,
        bans::a_subtree_brings_them_along_but_none_that_was_lifted_here,
        bans::a_subtree_brings_only_those_that_are_later_than_its_world_however_that_has_come_here,
        bans::an_operator_whom_the_backup_bans_is_refused_before_anything_changes,
        bans::a_ban_or_a_rule_that_was_held_up_replaces_no_later_one,
        bans::an_unban_that_was_held_up_lifts_no_later_ban,
        cut_off::commands_go_past_a_node_that_is_cut_off,
        cut_off::commands_go_past_a_node_that_has_met_nobody,
        forks::one_of_snapshots_from_different_moments_says_so_and_so_does_their_rescue,
        forks::a_copy_of_a_fork_needs_another_label,
        unknowns::a_rescued_disk_that_is_older_than_its_clusters_stop_is_asked_about,
        forks::a_torn_one_tries_no_task_until_it_is_opened,
        forks::a_mistyped_label_can_be_corrected,
        founding::a_restore_founds_a_cluster_that_serves_nobody_until_it_ends,
        founding::a_node_confirms_its_cluster_from_the_first_moment_and_names_it_to_nobody,
        founding::a_restore_founds_nothing_until_the_old_nodes_are_stopped,
        founding::a_restore_closes_a_cluster_that_init_has_founded_unless_it_is_refused,
        insight::a_follow_up_by_name_counts_as_one_call_and_as_rejected_only_if_it_is,
        insight::the_context_with_a_few_slow_events_comes_first_and_each_event_is_counted,
        insight::a_context_near_a_limit_is_named_and_a_short_inspection_says_so,
        insight::a_failure_is_told_with_its_contexts_and_leaves_a_gap_in_the_history,
        services::a_restored_world_has_its_feed_and_its_tables_and_its_visits_lapse,
        services::a_command_whose_reader_stops_early_fails_and_acknowledges_nothing,
        services::one_entry_of_a_map_can_be_inspected,
        places::a_backup_that_is_dated_ahead_does_not_pass_for_the_newest,
        places::a_backup_whose_series_is_removed_meanwhile_can_be_restored,
        places::another_cluster_adds_no_backup_unless_it_takes_the_place_over,
        places::a_backup_relies_on_no_damaged_object_of_a_real_s3_server,
        places::the_next_backup_removes_the_file_of_one_that_was_stopped,
        restored_builds::a_timer_does_not_lose_an_argument_that_has_been_retired_since,
        restored_builds::a_rescue_after_a_deploy_was_turned_back_fits_the_build_that_ran,
        restored_builds::a_restore_that_is_refused_founds_no_cluster,
        restored_builds::a_backup_from_amid_a_deploy_is_refused_by_the_earlier_build,
        repeats::the_result_of_a_task_that_has_ended_does_not_reach_the_outside_again,
        repeats::a_task_that_is_started_again_runs_only_if_the_operator_insists,
        repeats::an_upgrade_that_runs_again_does_not_reach_the_outside,
        repeats::a_fact_is_recorded_again_only_if_the_operator_insists,
        repeats::the_end_of_a_visit_is_held_on_other_shards_too,
        repeats::a_fork_has_seen_what_its_original_did,
        leftovers::a_follow_up_from_an_address_that_the_backup_lacks_holds_the_restore_up,
        leftovers::a_task_of_a_deleted_context_does_not_pay_the_outside_again,
        leftovers::a_task_whose_start_is_undone_runs_only_if_the_operator_insists,
        leftovers::addresses_on_other_shards_and_beyond_one_event_are_marked,
        leftovers::the_command_of_another_release_takes_no_backup,
        repeats::a_restore_is_resumed_in_place_though_its_note_does_not_say_so,
        reach::a_subtree_is_backed_up_while_the_root_is_down,
        reach::a_world_that_would_crowd_one_disk_is_spread_before_it_is_loaded,
        reach::a_refused_build_does_not_convert_the_data_directory,
        repeats::a_subtree_comes_before_the_shared_tables_only_if_the_operator_agrees,
        reach::many_backups_of_one_shard_are_read_at_once,
        reach::the_restore_of_a_whole_world_is_resumed,
        reach::a_world_that_was_never_loaded_does_not_pass_for_restored,
        bans::an_older_backup_brings_back_none_that_the_predecessor_has_lifted,
        bans::a_fork_takes_those_of_its_originals_later_backup,
        bans::a_resumed_restore_brings_back_none_that_was_lifted,
        late_changes::a_resumed_restore_asks_about_an_upgrade_that_has_come_between,
        late_changes::an_owner_that_leaves_at_the_last_moment_is_not_doubled,
        repeats::a_copy_that_is_refreshed_from_a_later_backup_charges_nobody,
        repeats::a_subtree_that_returns_by_way_of_another_cluster_is_restored_in_place,
        repeats::a_rescue_and_a_prompt_backup_know_of_the_shared_tables,
        unknowns::a_subtree_that_returns_by_way_of_two_clusters_is_in_place,
        unknowns::so_is_one_that_returns_by_way_of_a_rescue_and_a_backup,
        unknowns::a_context_that_has_been_here_under_another_owner_is_in_place,
        unknowns::subtrees_of_one_backup_are_all_new_to_a_cluster,
        unknowns::a_second_restore_leaves_out_the_spools_of_facts_also_if_it_is_resumed,
        unknowns::a_subtree_is_new_here_only_if_its_file_or_the_operator_says_so,
        unknowns::a_second_restore_that_an_earlier_release_has_begun_is_resumed_in_place,
        unknowns::a_subtree_that_may_have_had_shared_tables_comes_first_only_if_the_operator_agrees,
        unknowns::a_world_whose_old_nodes_cannot_be_asked_is_restored_only_if_the_operator_agrees,
        unknowns::a_timer_that_was_due_after_the_old_cluster_had_stopped_is_no_repeat,
        tasks::the_node_goes_after_a_traveller_and_gives_no_orphan_to_a_namesake_unasked,
        in_place::what_a_timer_has_set_off_outside_is_not_done_again,
        in_place::a_visit_that_has_ended_does_not_end_again_for_the_outside,
        in_place::an_event_that_ends_a_restored_visit_does_not_tell_the_outside_again,
        in_place::the_deletion_of_a_namesake_does_not_show_that_a_timer_never_fired,
        in_place::a_later_dead_letter_is_marked_at_an_address_that_the_backup_lacks,
        in_place::a_timer_and_the_dead_letter_that_it_has_become_pay_once,
        in_place::a_dead_letter_that_was_retried_is_sent_again_only_if_the_operator_insists,
        in_place::a_context_that_has_left_is_doubled_only_if_the_operator_agrees,
        in_place::a_script_must_agree_that_clients_payments_are_doubled,
        in_place::a_later_forwarding_address_stays,
        in_place::a_context_that_is_yet_to_be_loaded_is_not_missing,
        restored_builds::an_owners_upgrade_does_not_run_again_over_a_restored_subtree,
        restored_builds::a_subtree_that_has_missed_its_owners_upgrade_is_restored_only_if_the_operator_agrees,
        in_place::a_follow_up_that_had_reached_another_subtree_of_its_backup_is_not_sent_again,
        in_place::an_owner_that_has_left_is_created_again_only_if_the_operator_agrees,
        in_place::a_subtree_keeps_the_stamp_that_it_first_came_with,
        restored_builds::a_subtree_does_not_move_the_retry_records_of_the_world_around_it,
        restored_builds::a_dead_letter_loses_a_retired_argument_only_if_the_operator_agrees,
        subtrees::one_that_is_restored_in_place_loses_and_repeats_no_follow_up,
        subtrees::regions_are_taken_out_of_a_world,
        nested_pieces::long_values_that_were_read_side_by_side_come_back_whole,
        nested_pieces::each_timer_that_failed_runs_once_when_it_is_retried,
        subtrees::a_payment_between_regions_that_are_taken_out_of_a_world_is_made_once,
        subtrees::a_root_without_its_regions_comes_back_before_or_after_them,
        subtrees::one_deletion_after_another_is_undone_after_a_disaster,
        subtrees::a_cluster_is_not_put_together_from_two_stamps,
        subtrees::one_whose_restore_was_interrupted_is_resumed,
        subtrees::a_restore_of_the_root_that_was_paused_overwrites_nothing,
        subtrees::one_that_stops_at_its_names_is_resumed_or_leaves_nothing,
        subtrees::a_command_that_was_paused_near_its_end_leaves_a_later_restore_alone,
        subtrees::one_that_was_paused_at_its_parts_loads_none_after_a_later_restore_was_resumed,
        subtrees::none_begins_within_a_restore_that_is_unfinished,
        subtrees::none_begins_around_one_that_began_while_it_was_vetting,
        subtrees::one_that_is_resumed_and_refused_leaves_the_names_of_another,
        subtrees::one_of_the_whole_world_that_has_only_its_note_is_resumed,
        subtrees::a_command_that_was_paused_at_its_names_takes_none_once_it_is_resumed,
        subtrees::none_creates_an_owner_that_another_is_about_to_load,
        subtrees::nor_one_that_lies_beneath_the_root_of_the_other,
        subtrees::none_loads_over_a_root_that_its_owner_has_created_meanwhile,
        subtrees::one_that_is_refused_leaves_a_name_that_it_shares_with_another,
        subtrees::one_that_is_resumed_creates_no_owner_whose_name_has_gone_to_another,
        subtrees::nor_does_one_whose_missing_owner_has_come_and_gone,
        subtrees::nor_if_that_happens_after_its_last_look_at_the_name,
        subtrees::no_name_is_still_reserved_when_its_context_is_listed,
        subtrees::none_confirms_a_name_that_only_another_has_reserved,
        subtrees::one_that_is_loaded_again_after_a_deletion_takes_its_names_again,
        subtrees::no_owner_frees_the_names_of_a_subtree_that_is_being_loaded,
        subtrees::no_backup_has_half_of_a_restore,
        subtrees::a_restore_of_the_root_alone_overwrites_no_event_there,
        subtrees::nor_does_that_of_the_whole_world,
        subtrees::no_call_meets_a_context_of_a_whole_world_that_is_being_loaded,
        subtrees::an_owner_that_a_restore_creates_has_its_unique_name_and_its_version,
        subtrees::a_dead_letter_that_was_sent_by_name_is_retried_by_name,
        old_backup::one_of_format_1_is_restored_with_all_that_it_held,
        old_backup::one_of_format_4_is_restored_with_all_that_it_held,
        old_backup::one_of_format_5_is_restored_with_all_that_it_held,
        old_backup::one_of_format_6_is_restored_with_all_that_it_held,
        old_backup::one_of_format_7_is_restored_with_all_that_it_held,
        old_backup::one_of_format_8_is_restored_with_all_that_it_held,
        old_backup::a_series_of_format_8_is_restored_with_its_visits_feed_tables_and_travelling_mail,
        old_backup::one_of_format_9_is_restored_with_all_that_it_held,
        old_backup::a_series_of_format_9_is_restored_with_its_visits_feed_tables_and_travelling_mail,
        old_backup::one_of_format_9b_is_restored_with_all_that_it_held,
        old_backup::a_series_of_format_9b_is_restored_with_its_visits_feed_tables_and_travelling_mail,
        old_backup::one_of_format_9b_is_restored_with_its_bans_and_marked_work,
        old_backup::a_subtree_of_format_9b_is_restored_with_the_bans_of_its_time,
        old_backup::one_of_format_10_is_restored_with_all_that_it_held,
        old_backup::a_series_of_format_10_is_restored_with_its_visits_feed_tables_and_travelling_mail,
        old_backup::one_of_format_10_is_restored_with_its_bans_and_marked_work,
        old_backup::one_of_format_11_is_restored_with_all_that_it_held,
        old_backup::a_series_of_format_11_is_restored_with_its_visits_feed_tables_and_travelling_mail,
        old_backup::one_of_format_11_is_restored_with_its_bans_and_marked_work,
        old_backup::a_backup_of_format_8_shows_its_published_tables_apart_from_their_drafts,
        old_backup::values_of_every_form_come_back_from_a_salvaged_world,
        old_backup::a_set_of_regions_is_restored_once_the_operator_has_been_told_of_its_stamps,
        old_backup::a_context_that_an_earlier_restore_left_out_is_found_as_soon_as_its_world_is_restored,
        restored_names::a_deleted_subtree_is_found_again_and_is_struck_off_when_it_is_deleted_once_more,
        rescues::a_bank_that_crashed_under_load_is_whole_or_is_said_not_to_be,
        rescues::an_old_copy_is_exposed_by_its_machine_and_what_was_deleted_since_is_left_out,
        rescues::an_old_copy_is_not_whole_beside_its_nodes_damaged_disk,
        rescues::an_old_copy_is_exposed_by_a_subtree_that_has_moved_since,
        rescues::a_proof_that_rests_on_a_disk_that_is_behind_names_it,
        rescues::a_directory_that_is_given_twice_does_not_choose_the_cluster,
        rescues::large_values_and_wide_counters_come_back_from_nodes_of_several_cores,
        rescues::a_wrong_total_is_never_silent,
        rescues::a_foreign_running_damaged_or_missing_directory_is_named_and_the_rest_is_rescued,
        rescues::directories_of_formats_4_and_5_are_rescued_with_all_that_they_held,
        rescues::disks_from_before_a_salvage_undo_nothing,
        rescues::a_lone_node_whose_log_is_damaged_gives_its_checkpoint_even_once_that_is_set_aside,
        tasks::a_parked_task_is_retried_by_the_id_that_it_had_before_its_context_changed_owner,
        tasks::a_retry_of_all_misses_no_task_that_goes_to_where_the_listing_has_been,
        tasks::parked_tasks_that_are_too_large_for_one_event_are_all_retried,
        tasks::a_payment_whose_node_is_killed_is_credited_once_and_the_clock_loses_no_period,
        tasks::tries_are_limited_for_the_node_and_those_that_fail_are_parked_and_retried,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

/// As `--at` takes it.
fn date_of(time: std::time::SystemTime) -> String {
    chrono::DateTime::<chrono::Utc>::from(time).to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}
