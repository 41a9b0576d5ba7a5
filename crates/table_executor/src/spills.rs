//! The files that operators spill into.
//!
//! Any query can spill, to the disk that also has the segments and the catalog. So all spills together must leave as much
//! room as they take.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use datafusion::error::Result;
use datafusion::execution::disk_manager::{DEFAULT_MAX_TEMP_DIRECTORY_SIZE, DiskManagerMode};
use datafusion::execution::{DiskManager, SpillFile, TempFileFactory};

use crate::spill_file::Checked;

/// DataFusion's own files, checked, and under a limit that follows the room on their disk.
pub(crate) struct Spills {
    files: Arc<DiskManager>,
    folder: PathBuf,
}

impl Spills {
    pub fn new(folder: &Path) -> Result<Spills> {
        let files = DiskManager::builder().with_mode(DiskManagerMode::Directories(vec![folder.to_owned()])).build()?;
        Ok(Spills { files: Arc::new(files), folder: folder.to_owned() })
    }
}

impl TempFileFactory for Spills {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        let disk = nix::sys::statvfs::statvfs(self.folder.as_path()).map_err(std::io::Error::from)?;
        // Some file systems do not tell.
        if disk.blocks() > 0 {
            let free_bytes = disk.blocks_available() as u64 * disk.fragment_size() as u64;
            let bytes_max = self.files.used_disk_space().midpoint(free_bytes);
            self.files.set_max_temp_directory_size(bytes_max.min(DEFAULT_MAX_TEMP_DIRECTORY_SIZE))?;
        }
        Ok(Arc::new(Checked::new(self.files.create_tmp_file(description)?)))
    }
}

/// Whether a write was refused for that limit. Only its text tells.
pub(crate) fn is_over_limit(error: &std::io::Error) -> bool {
    error.to_string().contains("max_temp_directory_size")
}
