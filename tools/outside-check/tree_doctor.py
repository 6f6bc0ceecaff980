"""Lies that a spread volume could tell. They need the record of the layout `spread`."""

import checks
import tree_check
from doctor import again_at_the_end, answer, failing, middle, rewrite, without_changes
from tree import ROOMY


def whole_pages(lines):
    return [l for l in lines if l.get("work") == "abacus" and l["req"].keys() == {"op", "path"}
            and l["ans"].get("entries") and not l.get("copy")]


def page_of_two_moments(lines):
    """Two steps lie between two pages. The lie shows the second step without the first."""
    pages = whole_pages(lines)
    for earlier, later in zip(pages, pages[1:]):
        old, new = ({entry["name"]: entry for entry in page["ans"]["entries"]} for page in (earlier, later))
        if earlier["req"] == later["req"] and len(old.keys() - new.keys()) == 2:
            first = lambda names: min(names, key=lambda name: int(name.split("-")[1]))
            gone, come = first(old.keys() - new.keys()), first(new.keys() - old.keys())
            mixed = {name: entry for name, entry in new.items() if name != come} | {gone: old[gone]}
            return answer(lines, later, entries=[mixed[name] for name in sorted(mixed)])


def page_misses_a_range(lines):
    page = whole_pages(lines)[-1]
    return answer(lines, page, entries=page["ans"]["entries"][:10] + page["ans"]["entries"][11:])


def page_ends_at_a_boundary(lines):
    return answer(lines, middle(lines, "abacus", "list", lambda line: line["ans"].get("more")), more=False)


def stale_joined_page(lines):
    return again_at_the_end(lines, whole_pages(lines)[0])


def transfer_changes_an_id(lines):
    page = whole_pages(lines)[-1]
    return answer(lines, page, entries=[entry | {"id": 1} for entry in page["ans"]["entries"]])


def use_counts_a_range_twice(lines):
    use = middle(lines, "abacus", "quota_get")
    return answer(lines, use, used_names=use["ans"]["used_names"] + 1)


def rename_runs_twice(lines):
    doubted = {l["req"]["from"] for l in lines if l.get("work") == "abacus" and "from" in l["req"] and not l["ans"]["ok"]}
    rename = middle(lines, "abacus", "rename", lambda line: line["req"]["from"] not in doubted)
    return rewrite(lines, rename, ans={"ok": False, "error": "not_found"})


def last_road(lines, is_occupied, is_copy=False):
    return [l for l in lines if l.get("work") == "caravan" and l["req"]["op"] == "list" and l["req"]["path"].endswith("/road1")
            and l["ans"]["ok"] and bool(l["ans"]["entries"]) == is_occupied and l.get("copy", False) == is_copy][-1]


def directory_in_two_volumes(lines):
    return answer(lines, last_road(lines, False), entries=last_road(lines, True)["ans"]["entries"])


def directory_in_no_volume(lines):
    return answer(lines, last_road(lines, True), entries=[])


def directory_leaves_its_use_behind(lines):
    return answer(lines, middle(lines, "caravan", "quota_get", lambda line: line["ans"].get("used_names") == 0), used_names=1)


def directory_loses_its_quota(lines):
    return answer(lines, middle(lines, "caravan", "quota_get", lambda line: line["ans"].get("names")), names=None)


def directory_loses_a_file(lines):
    page = middle(lines, "caravan", "list", lambda line: len(line["ans"].get("entries", [])) > 1)
    return answer(lines, page, entries=page["ans"]["entries"][1:])


def move_loses_a_write(lines):
    last = [l for l in lines if l.get("work") == "caravan" and l["req"]["op"] == "stat" and not l.get("copy")][-1]
    return answer(lines, last, version=1, owner=0)


def write_lands_at_the_old_path(lines):
    return again_at_the_end(lines, middle(lines, "caravan", "set_attr"))


def in_roomy(condition):
    return lambda line: "/roomy" in line["req"]["path"] and condition(line)


def escrow_is_overspent(lines):
    page = middle(lines, "names", "quota_get", in_roomy(lambda line: line["ans"].get("used_names") == ROOMY))
    return answer(lines, page, used_names=ROOMY + 1, used_bytes=page["ans"]["used_bytes"] + 10)


def escrow_is_stranded(lines):
    first = next(line for line in lines if line.get("work") == "names" and line["req"]["op"] == "create" and "/roomy" in line["req"]["path"])
    return rewrite(lines, first, ans={"ok": False, "error": "quota_exceeded"})


def full_quota_lets_writes_pass(lines):
    is_refused = lambda line: line.get("work") == "names" and in_roomy(failing("quota_exceeded"))(line)
    return [line | {"ans": {"ok": True, "id": 1}} if is_refused(line) else line for line in lines]


def feed_misses_a_directorys_move(lines):
    return without_changes(lines, op="rename", to=middle(lines, "caravan", "rename")["req"]["to"])


def feed_shows_a_transfer(lines):
    change = next(l for l in lines if l.get("note") == "change" and "/abacus/" in l["change"].get("to", ""))
    return rewrite(lines, change, change={"position": change["change"]["position"], "op": "create", "path": change["change"]["to"]})


def replay_misses_a_partition(lines):
    replay = next(line for line in lines if line.get("note") == "replay" and line["seen"])
    return rewrite(lines, replay, seen=replay["seen"][1:])


def backup_doubles_a_directory(lines):
    return answer(lines, last_road(lines, False, is_copy=True), entries=last_road(lines, True, is_copy=True)["ans"]["entries"])


def backup_miscounts(lines):
    use = middle(lines, "names", "quota_get", in_roomy(lambda line: line.get("copy")))
    return answer(lines, use, used_names=use["ans"]["used_names"] + 1, used_bytes=use["ans"]["used_bytes"] + 10)


def nothing_is_spread(lines):
    return [line for line in lines if line.get("note") != "spread"]


def nothing_is_merged(lines):
    return [line | {"counts": line["counts"] | {"merges": 0}} if line.get("note") == "counts" else line for line in lines]


LIES = [
    (page_of_two_moments, tree_check.check_abaci, "joined pages"),
    (page_misses_a_range, tree_check.check_abaci, "joined pages"),
    (page_ends_at_a_boundary, tree_check.check_abaci, "joined pages"),
    (stale_joined_page, tree_check.check_abaci, "joined pages"),
    (transfer_changes_an_id, tree_check.check_abaci, "atomic rename"),
    (use_counts_a_range_twice, tree_check.check_abaci, "joined pages"),
    (rename_runs_twice, tree_check.check_abaci, "joined pages"),
    (directory_in_two_volumes, tree_check.check_caravans, "directories move whole"),
    (directory_in_no_volume, tree_check.check_caravans, "directories move whole"),
    (directory_leaves_its_use_behind, tree_check.check_caravans, "directories move whole"),
    (directory_loses_its_quota, tree_check.check_caravans, "directories move whole"),
    (directory_loses_a_file, tree_check.check_caravans, "directories move whole"),
    (move_loses_a_write, tree_check.check_caravans, "linearizable"),
    (write_lands_at_the_old_path, tree_check.check_caravans, "directories move whole"),
    (escrow_is_overspent, checks.check_names, "exact quotas"),
    (escrow_is_stranded, checks.check_names, "exact quotas"),
    (full_quota_lets_writes_pass, checks.check_names, "exact quotas"),
    (feed_misses_a_directorys_move, checks.check_feed, "change feed"),
    (feed_shows_a_transfer, checks.check_feed, "change feed"),
    (replay_misses_a_partition, tree_check.check_replays, "change feed"),
    (backup_doubles_a_directory, tree_check.check_caravans, "backup"),
    (backup_miscounts, tree_check.check_restored_use, "backup"),
    (nothing_is_spread, tree_check.check_tree_was_tried, "untried"),
    (nothing_is_merged, tree_check.check_tree_was_tried, "untried"),
]
