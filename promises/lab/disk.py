"""A node's disk: a real ext4 file system of its own, on a loop device."""

import errno
import fcntl
import mmap
import os
import shutil
import struct
import subprocess
from contextlib import contextmanager, suppress

SIZE_BYTES = 2 << 30
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
FIBMAP = 1

# Turn off the courtesies with which ext4 saves programs that forget to sync.
# With `discard`, a cut of power would erase blocks whose release was never committed, as no real one does.
MOUNT_OPTIONS = "loop,data=writeback,noauto_da_alloc,commit=600"

# A log is mostly reserved space, so damage goes where a large file has content.
DAMAGED_PREFIX_BYTES = 1 << 20
# More than any segment here, and less than the ballast.
LARGEST_ROTTING_BYTES = 64 << 20
COPY_ATTEMPTS = 5


def run(*command):
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


def copy_paused(folder, copy):
    """Copies the folder of a process that has just been paused.

    A rename that it had begun may still take a file from under `cp`. Only a whole copy is kept.
    """
    for attempts_left in reversed(range(COPY_ATTEMPTS)):
        try:
            return run("cp", "--archive", "--sparse=always", folder, copy)
        except subprocess.CalledProcessError:
            if not attempts_left:
                raise
            shutil.rmtree(copy, ignore_errors=True)


class Disk:
    def __init__(self, folder, image):
        self.folder, self._image, self._backup = folder, image, image.with_suffix(".old")
        self._filler = folder / "filler"
        folder.mkdir(parents=True)
        self._format()

    def _format(self):
        with self._image.open("wb") as image:
            image.truncate(SIZE_BYTES)
        run("mkfs.ext4", "-qF", "-m0", "-Jsize=16", "-Elazy_journal_init=1", self._image)
        self._mount()
        (self.folder / "lost+found").rmdir()
        run("sync", "--file-system", self.folder)

    def _mount(self):
        run("mount", "-o", MOUNT_OPTIONS, self._image, self.folder)

    def cut_power(self):
        """Stops the file system dead: what has not reached the device never will."""
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    def restore_power(self):
        run("umount", self.folder)
        self._mount()

    def replace_with_empty(self):
        run("umount", self.folder)
        self._image.unlink()
        self._format()

    def back_up(self):
        run("fsfreeze", "--freeze", self.folder)
        run("cp", "--sparse=always", self._image, self._backup)
        run("fsfreeze", "--unfreeze", self.folder)

    def replace_with_backup(self):
        run("umount", self.folder)
        self._image.unlink()
        run("cp", "--sparse=always", self._backup, self._image)
        self._mount()

    def fill(self):
        """Takes every free block, also if it has been called before."""
        with self._filler.open("ab") as filler:
            size, step = filler.tell(), SIZE_BYTES
            while step >= 1024:
                try:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    step //= 2

    def leave_free(self, room_bytes):
        """Takes all other room, also if it has been called before."""
        with self._filler.open("ab") as filler, suppress(OSError):
            if (excess := shutil.disk_usage(self.folder).free - room_bytes) > 0:
                os.posix_fallocate(filler.fileno(), filler.tell(), excess)

    def has_ballast(self):
        return (self.folder / "store/ballast").exists()

    def segments(self):
        """The names of the stored files that are as long as their names say. None, if it has failed."""
        names = set()
        with suppress(OSError), os.scandir(self.folder / "store/segments") as entries:
            for entry in entries:
                with suppress(OSError):
                    if str(entry.stat().st_size) == entry.name.split("-")[2]:
                        names.add(entry.name)
        return names

    def lists(self):
        """The stored files that are lists of others, by the name of their first field."""
        for name in self.segments():
            with suppress(OSError), (self.folder / "store/segments" / name).open("rb") as file:
                if b"links" in file.read(16):
                    yield name

    @contextmanager
    def stalled(self):
        """Every write blocks. Not even SIGKILL ends a process that waits, so this must be left."""
        run("fsfreeze", "--freeze", self.folder)
        try:
            yield
        finally:
            run("fsfreeze", "--unfreeze", self.folder)

    def replace_with_copy_of(self, folder):
        self.replace_with_empty()
        run("cp", "--archive", "--sparse=always", f"{folder}/.", self.folder)
        run("sync", "--file-system", self.folder)

    def free(self):
        self._filler.unlink()

    def files(self):
        return sorted(
            os.path.join(folder, name)
            for folder, _, names in os.walk(self.folder)
            for name in names
        )

    def damage(self, cut_off, rng):
        """Spoils a third of all files and keeps their times. Returns what `mend` needs."""
        spoiled = {}
        for path in self.files():
            with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                before, content = os.fstat(file.fileno()), file.read(DAMAGED_PREFIX_BYTES)
                used = len(content.rstrip(b"\0"))
                if used == 0 or rng.random() > 1 / 3:
                    continue
                at = rng.randrange(used)
                if cut_off:
                    file.truncate(at)
                else:
                    os.pwrite(file.fileno(), bytes([content[at] ^ 1 << rng.randrange(8)]), at)
                os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
                if before.st_size == len(content):
                    spoiled[path] = content, os.pread(file.fileno(), len(content), 0)
        return spoiled

    def rot(self, spoiled, rng):
        """Flips a bit in each stored file that is not yet in `spoiled`, and adds it for `mend`.

        It is a store through a mapping of the device, beneath the file system. So none of a file's
        times change, not even its `ctime`, and only its content can give the damage away.
        """
        with self._image.open("r+b") as image, mmap.mmap(image.fileno(), 0) as device:
            for path in self.files():
                if "/store/" in path and path not in spoiled and "/quarantine/" not in path:
                    with suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
                        if flipped := _flip_beneath(file, device, rng):
                            spoiled[path] = flipped

    @staticmethod
    def mend(spoiled):
        """Undoes the damage that nothing has come across, lest it add to later faults' losses."""
        for path, (content, damaged) in spoiled.items():
            with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                if file.read() == damaged:
                    os.pwrite(file.fileno(), content, 0)
                    os.fsync(file.fileno())


def _flip_beneath(file, device, rng):
    """Returns the content before and after, unless the file is empty, huge or not yet written out."""
    status = os.fstat(file.fileno())
    if not 0 < status.st_size <= LARGEST_ROTTING_BYTES:
        return None
    content = file.read()
    at = rng.randrange(len(content))
    number, offset = divmod(at, status.st_blksize)
    (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", number)))
    start = block * status.st_blksize
    if not block or device[start : start + offset + 1] != content[at - offset : at + 1]:
        return None
    bit = 1 << rng.randrange(8)
    device[start + offset] ^= bit
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return content, content[:at] + bytes([content[at] ^ bit]) + content[at + 1 :]
