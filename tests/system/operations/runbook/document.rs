//! The commands in the README and in docs/, as they are written there.

const README: &str = include_str!("../../../../README.md");
const ENGINES: &str = include_str!("../../../../docs/internals/engines.md");
const OPERATING: &[&str] = &[
    include_str!("../../../../docs/operating/backups.md"),
    include_str!("../../../../docs/operating/deploy.md"),
    include_str!("../../../../docs/operating/force.md"),
    include_str!("../../../../docs/operating/incidents.md"),
    include_str!("../../../../docs/operating/upgrade.md"),
];
const OPERATING_MARIADB: &str = include_str!("../../../../docs/operating/mariadb.md");
const BINLOG: &str = include_str!("../../../../docs/using/binlog.md");
const DASHBOARD: &str = include_str!("../../../../docs/operating/monitoring.md");
const MARIADB: &str = include_str!("../../../../docs/using/mariadb.md");

/// The text under one heading.
pub struct Section(&'static str);

impl Section {
    pub fn named(heading: &str) -> Self {
        Self::within(OPERATING, heading)
    }

    pub fn on_mariadb(heading: &str) -> Self {
        Self::within(&[MARIADB, OPERATING_MARIADB], heading)
    }

    pub fn on_the_binlog(heading: &str) -> Self {
        Self::within(&[BINLOG], heading)
    }

    /// The whole page.
    pub fn on_the_dashboard() -> Self {
        Self(DASHBOARD)
    }

    /// The whole page.
    pub fn of_the_readme() -> Self {
        Self(README)
    }

    pub fn atop_mariadb() -> Self {
        Self::atop(MARIADB)
    }

    pub fn atop_the_guide_to_engines() -> Self {
        Self::atop(ENGINES)
    }

    /// The text before the first heading.
    fn atop(document: &'static str) -> Self {
        Self(document.split("\n## ").next().unwrap())
    }

    fn within(pages: &[&'static str], heading: &str) -> Self {
        let mut sections = pages.iter().flat_map(|page| page.split("\n## "));
        let text = sections.find_map(|section| section.strip_prefix(heading)?.strip_prefix('\n'));
        Self(text.unwrap_or_else(|| panic!("there is no section `{heading}`")))
    }

    /// The commands of each shell block. The caller says how many blocks it follows, so that a step
    /// cannot be added to the runbook and left out of its test.
    pub fn blocks<const N: usize>(&self) -> [Vec<String>; N] {
        let commands = |block: &str| {
            let block = block.split("```").next().unwrap().replace("\\\n", "");
            let uncommented = block.lines().map(|line| line.split('#').next().unwrap().trim());
            uncommented.filter(|line| !line.is_empty()).map(String::from).collect()
        };
        let blocks: Vec<_> = self.0.split("```sh\n").skip(1).map(commands).collect();
        blocks.try_into().unwrap_or_else(|blocks| panic!("the test follows {N} blocks, not {blocks:#?}"))
    }

    /// The first block in another language than the shell's.
    pub fn code(&self, language: &str) -> &'static str {
        let (_, rest) =
            self.0.split_once(&format!("```{language}\n")).unwrap_or_else(|| panic!("no {language}"));
        rest.split("```").next().unwrap()
    }

    /// The first command within the prose that starts with `start`.
    pub fn inline(&self, start: &str) -> Vec<String> {
        let (_, rest) = self.0.split_once(&format!("`{start}")).unwrap_or_else(|| panic!("no `{start}`"));
        vec![format!("{start}{}", rest.split('`').next().unwrap().replace('\n', " "))]
    }
}
