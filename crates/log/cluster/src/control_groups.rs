//! How much memory this process may use, in a container or under a service manager.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The machine's memory in bytes, or the least limit on this process's control group or any above it.
pub fn memory_in_force() -> u64 {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        let machine = rustix::system::sysinfo();
        let machine = machine.totalram * u64::from(machine.mem_unit);
        let read =
            |path: &Path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into();
        least_limit(&read).map_or(machine, |limit| limit.min(machine))
    });
    *BYTES
}

/// Returns a file's text, which is empty if the file cannot be read.
type Read<'a> = &'a dyn Fn(&Path) -> String;

#[derive(Clone, Copy, PartialEq)]
enum Version {
    One,
    Two,
}

fn least_limit(read: Read) -> Option<u64> {
    let (groups, mounts) =
        (read("/proc/self/cgroup".as_ref()), read("/proc/self/mountinfo".as_ref()));
    let mut limits = Vec::new();
    for (version, group) in groups.lines().filter_map(parse_group) {
        let mounts = mounts.lines().filter_map(|line| parse_mount(line, version));
        // The usual place serves where the table of mounts is hidden.
        for (root, point) in mounts.chain([("/".into(), version.usual_mount().into())]) {
            let Ok(below) = group.strip_prefix(root) else { continue };
            limits.extend(below.ancestors().filter_map(|it| version.limit(&point.join(it), read)));
        }
    }
    limits.into_iter().min()
}

/// Reads `ID:CONTROLLERS:PATH`, if that hierarchy may limit memory.
fn parse_group(line: &str) -> Option<(Version, &Path)> {
    let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
    let version = if controllers.is_empty() { Version::Two } else { Version::One };
    (version == Version::Two || lists_memory(controllers)).then_some((version, path.as_ref()))
}

/// The group that is mounted, and where. A container often has only its own group mounted.
fn parse_mount(line: &str, version: Version) -> Option<(PathBuf, PathBuf)> {
    let (mount, file_system) = line.split_once(" - ")?;
    let is_wanted = match version {
        Version::One => file_system.starts_with("cgroup ") && lists_memory(file_system),
        Version::Two => file_system.starts_with("cgroup2 "),
    };
    let unescape = |path: &str| path.replace(r"\040", " ").replace(r"\134", r"\").into();
    let mut paths = mount.split(' ').skip(3).map(unescape);
    paths.next().zip(paths.next()).filter(|_| is_wanted)
}

fn lists_memory(words: &str) -> bool {
    words.split([',', ' ']).any(|word| word == "memory")
}

impl Version {
    fn usual_mount(self) -> &'static str {
        match self {
            Version::One => "/sys/fs/cgroup/memory",
            Version::Two => "/sys/fs/cgroup",
        }
    }

    fn limit(self, group: &Path, read: Read) -> Option<u64> {
        let number = |name: &str| read(&group.join(name)).trim().parse().ok();
        let limits = match self {
            // Above `memory.high` a process without swap is all but stopped.
            Version::Two => [number("memory.max"), number("memory.high")],
            Version::One => {
                // This covers the groups above, even those that a container cannot see.
                let stat = read(&group.join("memory.stat"));
                let above =
                    stat.lines().find_map(|it| it.strip_prefix("hierarchical_memory_limit "));
                [number("memory.limit_in_bytes"), above.and_then(|it| it.parse().ok())]
            }
        };
        limits.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(groups: &str, mounts: &str, files: &[(&str, &str)]) -> Option<u64> {
        let own = [("/proc/self/cgroup", groups), ("/proc/self/mountinfo", mounts)];
        least_limit(&|path| {
            let file = own.iter().chain(files).find(|(name, _)| path == Path::new(name));
            file.map(|(_, text)| format!("{text}\n")).unwrap_or_default()
        })
    }

    #[test]
    fn the_least_limit_of_any_group_above_holds() {
        let files = [
            ("/sys/fs/cgroup/db.slice/a:b.service/memory.max", "max"),
            ("/sys/fs/cgroup/db.slice/a:b.service/memory.high", "900"),
            ("/sys/fs/cgroup/db.slice/memory.max", "700"),
            ("/sys/fs/cgroup/other.slice/memory.max", "100"),
        ];
        let under = |count| limit("0::/db.slice/a:b.service", "", &files[..count]);
        assert_eq!([1, 2, 3, 4].map(under), [None, Some(900), Some(700), Some(700)]);
    }

    #[test]
    fn version_1_is_read_even_where_a_container_sees_only_its_own_group() {
        let groups = "5:cpu:/other\n4:blkio,memory:/docker/1/db\n0::/";
        let mounts =
            r"30 1 0:30 /docker/1 /my\040groups rw shared:1 - cgroup cgroup rw,blkio,memory";
        let own = ("/my groups/db/memory.limit_in_bytes", "500");
        let hidden = ("/my groups/memory.stat", "cache 1\nhierarchical_memory_limit 300");
        assert_eq!(limit(groups, mounts, &[own]), Some(500));
        assert_eq!(limit(groups, mounts, &[own, hidden]), Some(300));
    }

    #[test]
    fn version_2_is_found_wherever_it_is_mounted() {
        let mounts = "30 1 0:30 / /groups rw - cgroup2 none rw";
        assert_eq!(limit("0::/", mounts, &[("/groups/memory.max", "400")]), Some(400));
    }
}
